"""Selects the checks for a history, and prints their findings."""

from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from audit import checks, common_checks
from audit.analysis import Audit, Observations
from audit.history import load_history
from audit.random_load import bill_checks, cell_checks, request_checks
from audit.random_load.analysis import RandomAudit
from audit.summary import describe_requests, describe_scenario

MAX_PRINTED_VIOLATION_COUNT = 10

# Its argument is the subclass of `Observations` for its workload.
Check = Callable[[Any], Iterator[str]]

SCENARIO_CHECKS: list[Check] = [*common_checks.CHECKS, *checks.CHECKS]
RANDOM_CHECKS: list[Check] = [*common_checks.CHECKS, *cell_checks.CHECKS, *request_checks.CHECKS, *bill_checks.CHECKS]


def load_audit(workload_directory: Path, paths: Iterable[Path], lossy_hours: Collection[int] = ()) -> Observations:
    """The history of a random load contains its workload."""
    history = load_history(paths)
    return RandomAudit(history) if history.operations["settings"] else Audit(workload_directory, history, lossy_hours)


def print_findings(audit: Observations) -> bool:
    """Returns whether `audit` has no violation."""
    print(*describe_requests(audit), *(describe_scenario(audit) if isinstance(audit, Audit) else ()), sep="\n")
    violation_count = 0
    for check in SCENARIO_CHECKS if isinstance(audit, Audit) else RANDOM_CHECKS:
        violations = list(check(audit))
        violation_count += len(violations)
        print(f"{'FAILED' if violations else 'passed'} {check.__name__}: {len(violations)} violations")
        print(*(f"    {text}\n" for text in violations[:MAX_PRINTED_VIOLATION_COUNT]), sep="", end="")
    print(*(f"note: {count} {text}" for text, count in sorted(audit.notes.items())), sep="\n")
    return violation_count == 0
