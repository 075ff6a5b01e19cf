"""Links that change, that differ by frequency, and their SNR."""

import numpy as np
import pytest
from scipy.stats import beta

from fieldsum.sim.link_changes import LinkChanges
from tests.sim.bench import SHORT, Bench, Scripted, assert_binomial, talk


def changes(*rows):
    at_s, src, dst, prr = np.array(rows, float).T
    return LinkChanges(at_s, src.astype(np.int64), dst.astype(np.int64), prr)


def test_a_link_appears_weakens_and_goes():
    base, story = Scripted(), changes((6000, 0, 1, 0.9), (12_000, 0, 1, 0.3), (18_000, 0, 1, 0))
    Bench([talk(7999, 3.0), base], [], link_changes=story).run(40)
    heard = np.histogram([at_s for at_s, _ in base.heard], 4, (-1, 23_999))[0]
    for count, chance in zip(heard, (0, 0.9, 0.3, 0), strict=True):
        assert_binomial(count, 2000, chance)


def test_a_link_causes_collisions_only_while_it_exists():
    base, story = Scripted(), changes((15, 1, 2, 0.01), (25, 1, 2, 0))
    Bench([talk(3, 10, SHORT), talk(3, 10), base], [(0, 2, 1.0)], link_changes=story).run()
    assert [round(at_s) for at_s, _ in base.heard] == [10, 30]


def test_a_links_frequencies_take_the_quantiles_of_its_beta_distribution():
    base = Scripted()
    sensor = Scripted([(3.0 * (n + 1), n % 8, bytes([n % 8])) for n in range(16_000)])
    bench = Bench([sensor, base], [(0, 1, 0.7)], frequency_kappa=4).run(81)
    links, radio = bench.field._links, bench.field.radios[0]
    chances = [links.chance(radio, 1, frequency) for frequency in range(8)]
    assert np.allclose(sorted(chances), beta.ppf((np.arange(8) + 0.5) / 8, 2.8, 1.2))
    for frequency, chance in enumerate(chances):
        assert_binomial(base.frames.count(bytes([frequency])), 2000, chance)


def test_a_pair_has_one_best_frequency_both_ways_and_pairs_differ():
    pairs = [(one, other) for one in range(60) for other in range(60) if one != other]
    nodes = [Scripted() for _ in range(60)]
    field = Bench(nodes, [(*pair, 0.7) for pair in pairs], frequency_kappa=4).field
    best = {
        (one, other): np.argmax(
            [field._links.chance(field.radios[one], other, f) for f in range(8)]
        )
        for one, other in pairs
    }
    assert all(best[one, other] == best[other, one] for one, other in pairs)
    for count in np.bincount(list(best.values()), minlength=8):
        assert_binomial(count // 2, len(pairs) // 2, 1 / 8)


@pytest.mark.parametrize(
    ("prr", "length_m", "margin_db"),
    [(0.9, 400, 0), (0.9, 900, 0), (0.9, 100, 24.08), (0.7, 10, 36.12), (0.6, 100, 0)],
)
def test_snr_follows_the_prr_and_a_sound_link_adds_a_margin_if_it_is_short(
    prr, length_m, margin_db
):
    """Twenty other sound links are 400 m long, and so that is the 90th percentile."""
    base, x_m = Scripted(), np.array([length_m, *[400] * 20, 0.0])
    nodes = [talk(2000, 3.0), *(Scripted() for _ in range(20)), base]
    links = [(0, 21, prr), *((other, 21, 0.8) for other in range(1, 21))]
    Bench(nodes, links, {"x_m": x_m, "y_m": 0 * x_m}, fade_share=0.05).run(11)
    assert np.mean(base.snrs_db) == pytest.approx(-7.5 + 4.5 * prr + margin_db, abs=0.3)
    assert np.std(base.snrs_db) == pytest.approx(2, abs=0.2)


def test_snr_differs_by_frequency_as_the_prr_does():
    bench = Bench([Scripted(), Scripted()], [(0, 1, 0.6)], frequency_kappa=4)
    links, (sensor, base) = bench.field._links, bench.field.radios.values()
    snrs_db = sorted(links.mean_snr_db(sensor, base, frequency) for frequency in range(8))
    assert np.allclose(snrs_db, -7.5 + 4.5 * beta.ppf((np.arange(8) + 0.5) / 8, 2.4, 1.6))
