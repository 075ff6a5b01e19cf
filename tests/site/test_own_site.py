"""Reading a site, and building one from an authority's own files."""

import re
import shlex
import shutil
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from fieldsum.cli import app
from fieldsum.site import SiteError, load_site, save_site
from fieldsum.site.importing import Sources, import_site
from tests.docs import DOCS
from tests.site.layouts import line, placed


@pytest.fixture
def polder(tmp_path, monkeypatch):
    shutil.copytree(DOCS / "polder", tmp_path / "docs" / "polder")
    monkeypatch.chdir(tmp_path)
    return Path("docs/polder")


def spoil(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


def test_a_saved_site_reads_back_the_same(tmp_path):
    site = placed(line(3), [(0, 0)])
    save_site(site, tmp_path)
    again = load_site(tmp_path)
    for field in vars(site):
        np.testing.assert_equal(getattr(again, field), getattr(site, field))


def test_a_minimum_between_two_steps_does_not_shift_the_readings(tmp_path):
    save_site(placed(line(3), [(0, 0)]), tmp_path)
    spoil(tmp_path / "site.json", '"min": -5', '"min": -5.003')
    level = load_site(tmp_path).channel("level")
    assert level.min + level.to_steps(1.23) * level.step == pytest.approx(1.23)


@pytest.mark.parametrize(
    ("file", "old", "new", "message"),
    [
        ("nodes.csv", "200.0", "2OO", "nodes.csv, line 3, column x_m: '2OO' is not a number"),
        ("nodes.csv", "200.0", "nan", "line 3, column x_m: 'nan' is not a finite"),
        ("nodes.csv", "1,sensor", "7,sensor", "line 3, column id: '7' is out of order"),
        ("nodes.csv", "1,sensor", "1,base", "line 3, column role: 'base' comes before a sensor"),
        ("nodes.csv", "3,base", "3,sensor", "at least one sensor and one base"),
        ("nodes.csv", "+level", "+levle", "line 2, column channels: no channel 'levle'"),
        ("nodes.csv", ",only", "", "line 2: 7 values for 8 columns"),
        ("nodes.csv", "y_m", "north", "line 1: no column 'y_m'"),
        ("survey.csv", "0,1,", "0,9,", "survey.csv, line 2, column dst: '9' is not a node's id"),
        ("survey.csv", "0.8", "80", "line 2, column prr: '80' is not between 0 and 1"),
        ("site.json", '"crs"', "crs", "site.json, line 3, column 3"),
        ("site.json", '"tx_mA"', '"tx_ma"', "site.json: radio.tx_ma is not a known key"),
        ("site.json", '"step": 0.1', '"step": 0', "channels.moisture.step must be more than 0"),
        ("site.json", '"step": 0.1', '"step": 1e9', "step must fit between min and max"),
        ("site.json", '"round_s": 600', '"round_s": 7200', "round_s must be at most 3,600"),
        ("site.json", 'bytes": 127', 'bytes": 24', "radio.max_frame_bytes must be at least 32"),
        ("site.json", "2027-03", "March", "start must be a time"),
    ],
)
def test_a_mistake_in_a_site_is_named_with_its_place(tmp_path, file, old, new, message):
    save_site(placed(line(3), [(0, 0)]), tmp_path)
    spoil(tmp_path / file, old, new)
    with pytest.raises(SiteError, match=re.escape(message)):
        load_site(tmp_path)


def test_the_guides_commands_run_and_print_what_it_shows(polder):
    guide = (DOCS / "your-own-site.md").read_text()
    commands = re.findall(r"^ {4}fieldsum (.*)$", guide.replace("\\\n", ""), re.MULTILINE)
    outputs = [CliRunner().invoke(app, shlex.split(c), catch_exceptions=False) for c in commands]
    assert [result.exit_code for result in outputs] == [0, 0, 0, 0]
    shown = guide.partition("```text\n")[2].partition("```")[0]
    printed = outputs[0].output
    assert re.findall(r"(?m)^\w+", shown) == re.findall(r"(?m)^\w+", printed)
    assert shown.partition("Bottlenecks")[2] == printed.partition("Bottlenecks")[2]


def test_nodes_are_projected_renumbered_and_given_their_basins(polder):
    site = import_site(Sources(polder / "nodes.csv", basins=polder / "basins.geojson"))
    assert site.crs == "EPSG:32631"
    assert [site.names[base] for base in site.bases] == ["pump-house"]
    assert set(site.basin[: site.sensor_count]) == {"west", "east", ""}
    assert site.x_m[site.basin == "west"].max() < site.x_m[site.basin == "east"].min()


def test_names_and_extra_columns_are_kept(tmp_path):
    (tmp_path / "n.csv").write_text(
        "name,role,x_m,y_m,flood_stage,owner\nB,base,0,0,,\na,sensor,9,0,1.25,7\nb,sensor,5,5,,us\n"
    )
    save_site(import_site(Sources(tmp_path / "n.csv", crs="EPSG:28992")), tmp_path)
    site = load_site(tmp_path)
    assert site.names == ("a", "b", "B")
    np.testing.assert_equal(
        site.attributes, {"flood_stage": [1.25, np.nan, np.nan], "owner": ["7", "us", ""]}
    )


def test_a_survey_is_read_by_name_and_an_unheard_sensor_fails_the_check(tmp_path):
    (tmp_path / "n.csv").write_text("name,role,x_m,y_m\nB,base,0,0\na,sensor,9,0\nb,sensor,5,5\n")
    (tmp_path / "s.csv").write_text("src,dst,prr\na,B,0.9\nB,a,0.7\n")
    command = ["site", "build", f"{tmp_path}/n.csv", f"{tmp_path}/site", "--crs", "EPSG:28992"]
    result = CliRunner().invoke(app, [*command, "--survey", f"{tmp_path}/s.csv"])
    assert result.exit_code == 1
    assert "No usable route to a base for 1 sensor (b)" in result.output
    assert np.column_stack(load_site(tmp_path / "site").survey).tolist() == [
        [0, 2, 0.9],
        [2, 0, 0.7],
    ]
    assert "--force" in str(CliRunner().invoke(app, command).exception)


@pytest.mark.parametrize(
    ("file", "old", "new", "message"),
    [
        ("nodes.csv", "W02", "W01", "line 4, column name: 'W01' is the name of an earlier node"),
        ("nodes.csv", "lon,", "long,", "needs the columns lon and lat, or x_m and y_m"),
        ("nodes.csv", "lon,lat", "x_m,y_m", "name their system with --crs"),
        ("nodes.csv", "lon,lat", "lat,lon", "are longitude and latitude swapped?"),
        ("basins.geojson", '"name"', '"naam"', "feature 1 has no property 'name' (it has naam)"),
        ("basins.geojson", "Polygon", "MultiLineString", "feature 1: a basin is a Polygon"),
        ("basins.geojson", "coordinates", "points", "feature 1: its geometry cannot be read"),
    ],
)
def test_a_mistake_in_the_sources_is_named_with_its_place(polder, file, old, new, message):
    spoil(polder / file, old, new)
    with pytest.raises(SiteError, match=re.escape(message)):
        import_site(Sources(polder / "nodes.csv", basins=polder / "basins.geojson"))


def test_a_system_in_degrees_is_refused(polder):
    with pytest.raises(SiteError, match="not a projected system in metres"):
        import_site(Sources(polder / "nodes.csv", crs="EPSG:4326"))
