#!/usr/bin/env python3
"""Exits with 1 if a Markdown file below one of the given directories links to a missing file or heading.

The journal describes earlier versions, so its links are not checked.
"""

import re
import sys
from pathlib import Path

SKIPPED_DIRECTORY_NAMES = {"journal", "node_modules", "output", "target"}


def list_anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(encoding="utf-8"), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(document: Path) -> list[str]:
    broken_links = []
    for link in re.findall(r"\]\(([^):]+)\)", document.read_text(encoding="utf-8")):
        path, _, anchor = link.partition("#")
        target = document.parent / path if path else document
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(f"broken link: document={document}, link={link}")
    return broken_links


def check_directories(directories: list[Path]) -> int:
    broken_links = [
        link
        for directory in directories
        for document in sorted(directory.rglob("*.md"))
        if SKIPPED_DIRECTORY_NAMES.isdisjoint(document.relative_to(directory).parts)
        for link in list_broken_links(document)
    ]
    print("\n".join(broken_links) or "No link is broken.")
    return 1 if broken_links else 0


if __name__ == "__main__":
    sys.exit(check_directories([Path(argument) for argument in sys.argv[1:] or ["."]]))
