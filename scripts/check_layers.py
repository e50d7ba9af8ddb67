#!/usr/bin/env python3
"""Checks the crates' dependencies against the table under "Crates" in docs/internals/architecture.md."""

import re
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parent.parent


def list_violations() -> Iterator[str]:
    section = (ROOT / "docs/internals/architecture.md").read_text().partition("## Crates")[2].partition("\n## ")[0]
    rows = [line.split("|")[1:3] for line in section.splitlines() if line.startswith("| `-")]
    row_indexes = {"splitpath": -1}
    pure_crates = set()
    for row_index, (suffixes, job) in enumerate(rows):
        names = ["splitpath" + suffix for suffix in re.findall("`(.+?)`", suffixes)]
        row_indexes |= dict.fromkeys(names, row_index)
        pure_crates.update(names if "No I/O" in job else [])
    for path in sorted(ROOT.glob("crates/*/Cargo.toml")):
        name = path.parent.name
        if name not in row_indexes:
            yield f"{name} is not in the table"
            continue
        for dependency in tomllib.loads(path.read_text()).get("dependencies", {}):
            if row_indexes.get(dependency, len(rows)) <= row_indexes[name]:
                yield f"{name} depends on {dependency}, which is not in a later row"
            if name in pure_crates and dependency.startswith(("tokio", "splitpath")) and dependency not in pure_crates:
                yield f"{name} has no I/O, but depends on {dependency}"


if __name__ == "__main__":
    sys.exit(
        "\n".join(f"docs/internals/architecture.md, Crates: {violation}" for violation in list_violations()) or None
    )
