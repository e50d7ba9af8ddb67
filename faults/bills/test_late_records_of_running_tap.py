"""BL4: no statement or bill is complete without the late records that a running tap has saved."""

import pytest

from cluster_driver import poll_until
from flow_encoding import HOUR, START, build_key, build_rate_records, encode_csv, format_time

PERIOD = ["a", "--month", format_time(START)[:7]]


@pytest.mark.parametrize("output", ["statement", "bill"])
def test_result_just_after_saving_has_late_records_or_is_incomplete(cluster, output):
    """A watched file is moved once it is saved. Each one adds 10 Mbit/s."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_rate_records(START, [10] * 12, direction="in")))
    cluster.publish_hours(START + HOUR)
    time_range = ["--from", format_time(START), "--to", format_time(START + HOUR)]
    cluster.run_command("contracts", "set", "a", "--currency", "EUR", "--price", 1000, *time_range)
    cluster.start_tap("--watch", "watched")
    for index in range(1, 4):
        records = build_rate_records(START, [10] * 12, build_key(index), direction="in")
        path = cluster.add_watched_file(f"late-{index}.csv", encode_csv(records))
        assert poll_until(lambda path=path: not path.exists(), 40, interval=0.005)
        if output == "statement":
            (usage,) = cluster.get_statement()["usage"]
            assert not usage["is_complete"] or usage["billable_bits_per_second"] == (index + 1) * 10**7
        elif cluster.run_command("bills", "issue", *PERIOD, check=False).returncode == 0:
            cluster.wait_until_published()
            assert cluster.query_json("bills", "show", *PERIOD)["draft_digest"] is None, "an adjustment is pending"
        cluster.wait_until_published()
    if output == "bill":
        # The refusals above must end.
        cluster.run_command("bills", "issue", *PERIOD, check=False)
        assert cluster.query_json("bills", "show", *PERIOD)["draft_digest"] is None
