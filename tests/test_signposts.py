"""Every link and pointer leads somewhere, and the indexes leave nothing out."""

import re

from tests.docs import DOCS, ROOT

PAGES = [
    page
    for pattern in ("*.md", "docs/**/*.md", "journal/*.md", "benchmarks/*.md")
    for page in ROOT.glob(pattern)
]
SOURCES = [
    path for folder in ("src", "benchmarks", "chaos") for path in ROOT.glob(f"{folder}/**/*.py")
]


def anchors(page):
    """As GitHub makes them from the headings."""
    headings = re.findall(r"(?m)^#+ (.*)", page.read_text())
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_to_a_heading_in_it():
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            assert target.exists(), f"{page} links to {path}"
            assert not anchor or anchor in anchors(target), f"{page} links to {path}#{anchor}"


def test_every_document_that_the_code_points_to_exists():
    for source in SOURCES:
        for path in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", source.read_text()):
            assert (ROOT / path).exists(), f"{source} points to {path}"


def test_the_journals_index_has_every_entry():
    index = ROOT / "journal/README.md"
    entries = {entry.name for entry in index.parent.glob("*.md")} - {index.name}
    assert not entries - set(re.findall(r"(?m)^- \[.*?\]\((.*?)\)", index.read_text()))


def test_the_architecture_has_every_part_of_the_package_and_no_other():
    parts = {
        path.name + "/" * path.is_dir()
        for path in (ROOT / "src/fieldsum").glob("[a-z]*")
        if path.suffix == ".py" or (path / "__init__.py").exists()
    }
    assert (
        set(re.findall(r"(?m)^\| \d \| `(.*?)`", (DOCS / "architecture.md").read_text())) == parts
    )
