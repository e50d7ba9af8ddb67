#!/usr/bin/env python3
"""Checks that the expected failures, docs/known-issues.md and the README's count of known issues agree."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parent.parent


def list_violations() -> Iterator[str]:
    rows = re.findall(r"(?m)^\| ([A-Z]+\d+(?:, [A-Z]+\d+)*) \| (.*)", (ROOT / "docs/known-issues.md").read_text())
    failing_ids = {line.split("\t")[0] for line in (ROOT / "faults/bug-cases.tsv").read_text().splitlines()}
    for bug_id in sorted(failing_ids.difference(*(bug_ids.split(", ") for bug_ids, _ in rows))):
        yield f"{bug_id} is in faults/bug-cases.tsv, but not in docs/known-issues.md"
    for bug_ids, text in rows:
        if failing_ids.isdisjoint(bug_ids.split(", ")) and not re.search(
            r"\((not reproduced.*|no test|input model)\) \|$", text
        ):
            yield f"{bug_ids} has no case in faults/bug-cases.tsv, and does not end in (not reproduced) or (no test)"
    if f"[{len(rows)} known issues]" not in (ROOT / "README.md").read_text():
        yield f"README.md must link to [{len(rows)} known issues]"


if __name__ == "__main__":
    sys.exit("\n".join(list_violations()) or None)
