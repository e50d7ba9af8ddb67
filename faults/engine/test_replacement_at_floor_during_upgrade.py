"""Before `finish-upgrade`, a file also replaces a withdrawn hour with the retention floor."""

import pytest

from flow_encoding import HOUR, build_records, encode_csv
from known_support import assert_exact_and_unmarked, withdraw_records
from test_replacement_at_floor_beside_live_tap import start_tap_after_expiry
from test_upgraded_ledger import CURRENT_RELEASE, start_release

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_finished", [True, False], ids=["control", "unfinished-upgrade"])
def test_file_replaces_hour_of_floor_during_upgrade(cluster, is_finished):
    """N652: the live tap keeps running, and receives nothing of the withdrawn time."""
    start_release(cluster, "SPLITPATH_0_3_BINARY")
    start_release(cluster, CURRENT_RELEASE)
    if is_finished:
        cluster.run_command("nodes", "finish-upgrade")
    _, start = start_tap_after_expiry(cluster)
    content = encode_csv(build_records(range(120), 1000, start))
    for _ in range(3):
        withdraw_records(cluster, start, start + HOUR)
        result = cluster.send_file("whole-hour.csv", content, check=False)
        if result.returncode == 0:
            break
    assert result.returncode == 0, f"refused after each of three withdrawals: {result.stderr}"
    cluster.wait_until_published()
    assert_exact_and_unmarked(cluster, 120_000, start=start, end=start + HOUR)
