"""A pytest plugin that runs each case of declared-cases.tsv twice, because its input is ambiguous.

The case itself gets the truth about its exporter as a profile, before any input. The second column has its TOML keys.
`|` begins a later profile, whose key `start` is in seconds after START.
The twin `NAME[...-undeclared]` gets no profile.
It checks that `status` names the missing setting, and that each measured interval is exact:

- If the decoder assumes the truth, the twin declares it once the hours are published. That must change no byte, and the
  case then continues with all its assertions.
- Otherwise the row has a third column, and the twin ends at the first publication. `interval=N` gives the bytes of each
  interval of the hour at START; the last value of a list repeats. `total=N` gives those of a complete hour.
"""

import re
import tomllib
from collections.abc import Generator, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from cluster_driver import Cluster, find_values
from flow_encoding import START
from interval_checker import list_samples

DIRECTORY = Path(__file__).parent


class DeclaredCase(NamedTuple):
    profiles: list[dict[str, Any]]
    # Empty if the declaration lifts the marks.
    expected_bytes: str


class CaseFinishedError(Exception):
    """Ends a twin whose remaining assertions need the declaration."""


def read_declared_cases() -> dict[str, DeclaredCase]:
    rows = (line.split("\t") for line in (DIRECTORY / "declared-cases.tsv").read_text().splitlines())
    return {
        case: DeclaredCase(
            tomllib.loads(f"profiles = [{{ {keys.replace('|', '}, {')} }}]")["profiles"], "".join(expected_bytes)
        )
        for case, keys, *expected_bytes in rows
    }


DECLARED_CASES = read_declared_cases()
DECLARED_FUNCTIONS = {case.partition("[")[0] for case in DECLARED_CASES}


def get_case_name(item: pytest.Item) -> str:
    return f"{item.path.relative_to(DIRECTORY)}::{item.name}"


def find_declared_case(item: pytest.Function) -> DeclaredCase | None:
    """Returns the row of `item`, or of the case whose twin it is."""
    return DECLARED_CASES.get(get_case_name(item).removesuffix("[undeclared]").replace("-undeclared]", "]"))


def is_twin(item: pytest.Function) -> bool:
    return hasattr(item, "callspec") and item.callspec.params.get("is_undeclared", False)


@pytest.hookimpl(trylast=True)
def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if get_case_name(metafunc.definition) in DECLARED_FUNCTIONS:
        metafunc.fixturenames.append("is_undeclared")
        metafunc.parametrize("is_undeclared", [False, True], ids=[pytest.HIDDEN_PARAM, "undeclared"])


@pytest.hookimpl(wrapper=True)
def pytest_pycollect_makeitem() -> Generator[None, Any, Any]:
    """Removes the twins of a function's cases that have no row."""
    items = yield
    if not isinstance(items, list):
        return items
    return [item for item in items if not is_twin(item) or find_declared_case(item)]


def declare_profile(cluster: Cluster, case: DeclaredCase) -> None:
    for link in cluster.tap_names:
        for keys in case.profiles:
            cluster.declare_exporter(link, **keys | {"start": START + keys["start"] if "start" in keys else 0})


def has_remedy(cluster: Cluster, case: DeclaredCase) -> bool:
    """Returns whether `status` names the command and a setting of the case's profile."""
    remedies = [
        f"{finding['description']} {finding['command']}"
        for findings in find_values(cluster.query_json("status"), "unproven")
        for finding in findings
    ]
    keys = [re.sub("^meter.*", "meter", key) for key in case.profiles[0]]
    return any("exporters set" in remedy and key in remedy for remedy in remedies for key in keys)


def assert_exact_or_marked(cluster: Cluster, expected_bytes: str) -> None:
    scope, _, byte_count = expected_bytes.partition("=")
    if scope == "interval":
        counts = [int(count) for count in byte_count.split(",")]
        for index, (minute, coverage, count) in enumerate(list_samples(cluster)):
            assert coverage != "measured" or count == counts[min(index, len(counts) - 1)], f"minute {minute}"
    else:
        assert not cluster.is_complete() or cluster.get_total_bytes() == int(byte_count)


def declare_before_input(cluster: Cluster, case: DeclaredCase, monkeypatch: pytest.MonkeyPatch) -> None:
    start_nodes = cluster.start_nodes

    def start_and_declare(*tap_names: str, **options: int) -> None:
        start_nodes(*tap_names, **options)
        monkeypatch.setattr(cluster, "start_nodes", start_nodes)
        declare_profile(cluster, case)

    monkeypatch.setattr(cluster, "start_nodes", start_and_declare)


def declare_after_remedy(cluster: Cluster, case: DeclaredCase, monkeypatch: pytest.MonkeyPatch) -> list[bool]:
    """Returns a list that gets an element once `status` has named the remedy."""
    wait_until_published, remedies = cluster.wait_until_published, []

    def publish_and_declare(*arguments: float) -> None:
        wait_until_published(*arguments)
        if remedies or not has_remedy(cluster, case):
            return
        remedies.append(True)
        if case.expected_bytes:
            assert_exact_or_marked(cluster, case.expected_bytes)
            raise CaseFinishedError
        hourly_bytes = cluster.get_hourly_bytes()
        declare_profile(cluster, case)
        wait_until_published(*arguments)
        assert cluster.get_hourly_bytes() == hourly_bytes

    monkeypatch.setattr(cluster, "wait_until_published", publish_and_declare)
    return remedies


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Iterator[None]:
    case = find_declared_case(pyfuncitem)
    if not case:
        return (yield)
    cluster = pyfuncitem.funcargs["cluster"]
    with pytest.MonkeyPatch.context() as monkeypatch:
        if not is_twin(pyfuncitem):
            declare_before_input(cluster, case, monkeypatch)
            return (yield)
        remedies = declare_after_remedy(cluster, case, monkeypatch)
        with suppress(CaseFinishedError):
            yield
    assert remedies, f"status has not named a setting of {case.profiles[0]}"
    return True
