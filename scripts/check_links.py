#!/usr/bin/env python3
"""Checks the relative links and anchors of all Markdown files, and the paths of manual pages in all other files."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parent.parent
CODE_BLOCK = re.compile(r"(?ms)^ *```.*?^ *```")
CODE_SPAN = re.compile(r"`[^`\n]*`")


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"(?m)^#+ (.*)", CODE_BLOCK.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def search_repository(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", "grep", *arguments], cwd=ROOT, text=True).splitlines()


def list_violations() -> Iterator[str]:
    for name in search_repository("-lF", "](", "--", "*.md"):
        page = ROOT / name
        prose = CODE_SPAN.sub("", CODE_BLOCK.sub("", page.read_text()))
        for path, anchor in re.findall(r"\]\(([^:#)\s]*)(?:#([^)\s]*))?\)", prose):
            target = page.parent / path if path else page
            if not target.exists():
                yield f"{name}: {path} does not exist"
            elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                yield f"{name}: {path or name} has no heading #{anchor}"
    for match in search_repository("-oIE", r"\bdocs/[a-z/-]+\.md", "--", ":!*.md", ":!*.patch"):
        name, _, path = match.partition(":")
        if not (ROOT / path).exists():
            yield f"{name}: {path} does not exist"


if __name__ == "__main__":
    sys.exit("\n".join(list_violations()) or None)
