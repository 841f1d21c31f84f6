"""The README lists every open bug, and every reference to a page resolves."""

import functools
import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = ["docs", "examples", "include", "journal", "lab", "python", "src", "tests"]


def list_files(*suffixes: str) -> list[Path]:
    paths = list(ROOT_DIRECTORY.iterdir())
    for directory in SOURCE_DIRECTORIES:
        paths += (ROOT_DIRECTORY / directory).rglob("*")
    return [path for path in paths if path.suffix in suffixes]


def read_prose(path: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


@functools.cache
def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_resolvable(path: Path, anchor: str) -> bool:
    return path.exists() and (not anchor or anchor in list_anchors(path))


def read_readme_section(heading: str) -> str:
    readme = (ROOT_DIRECTORY / "README.md").read_text()
    return readme.split(f"\n## {heading}\n")[1].partition("\n## ")[0]


def test_readme_lists_every_open_bug() -> None:
    open_records = {
        path.name
        for path in (ROOT_DIRECTORY / "journal" / "bugs").iterdir()
        if not re.search(r"^Status: fixed", path.read_text(), flags=re.MULTILINE)
    }
    listed_records = re.findall(r"journal/bugs/([\w.-]+)", read_readme_section("Known issues"))
    assert open_records
    assert not open_records - set(listed_records)


def test_markdown_links_resolve() -> None:
    broken_links = [
        f"{page.relative_to(ROOT_DIRECTORY)}: {target}#{anchor}"
        for page in list_files(".md")
        for target, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", read_prose(page))
        if not is_resolvable(page.parent / target if target else page, anchor)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_references_in_source_resolve() -> None:
    pattern = re.compile(r"(?<![\w/])((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?")
    broken_references = [
        f"{source.relative_to(ROOT_DIRECTORY)}: {target}#{anchor}"
        for source in list_files(".c", ".cc", ".h", ".py", ".sh")
        for target, anchor in pattern.findall(source.read_text())
        if not is_resolvable(ROOT_DIRECTORY / target, anchor)
    ]
    assert not broken_references, "\n".join(broken_references)
