"""One long record does not extend the marks of a line card's failure over exact hours."""

import pytest

from flow_encoding import DAY, HOUR, START, Exporter, build_flow, build_key, build_key_fields, build_time_fields

FIRST_TIME = START - 6 * HOUR
FAILURE_TIME = START + HOUR // 2


def build_long_record(case):
    """Returns a record that ends in minute 10 of the last hour."""
    end = START + 600
    if case == "first-total":
        return [*build_key_fields(build_key(9)), *build_time_fields(end - DAY, end), (85, 8, 999), (86, 8, 9)]
    duration = DAY if case == "wrong-start" else 60
    return build_flow(999, build_key(9), end - duration, duration)


@pytest.mark.parametrize("case", ["control", "wrong-start", "first-total"])
def test_hours_before_silence_stay_complete(cluster, case):
    """Two line cards export each minute, and the second fails after 6.5 hours."""
    cluster.start_nodes()
    exporters, datagrams = [Exporter(domain=1), Exporter(domain=2)], []
    for end in range(FIRST_TIME + 60, START + HOUR + 1, 60):
        for exporter in exporters[: 1 + (end <= FAILURE_TIME)]:
            flow = build_flow(60_000, build_key(exporter.domain), end - 60, 60)
            datagrams.append(exporter.encode_records(flow, export_time=end + 1))
        if end == START + 600:
            datagrams.append(exporters[1].encode_records(build_long_record(case), template_id=257, export_time=end + 1))
    cluster.export_datagrams(datagrams)
    cluster.publish_hours()
    assert not cluster.is_complete()
    if case != "control":
        # Without a declaration, the failed line card can have held further flows of that age.
        assert not cluster.is_complete(start=FIRST_TIME, end=START - HOUR) and cluster.list_unproven("silence")
        cluster.declare_exporter(active_timeout="60s")
        cluster.wait_until_published()
        assert not cluster.is_complete()
    if case == "first-total":
        # Without a declaration, that total can include an earlier one with another key.
        assert not cluster.is_complete(start=FIRST_TIME, end=START - HOUR) and cluster.list_unproven("active_timeout")
    if case == "wrong-start":
        # That record contradicts the declaration.
        assert not cluster.is_complete(start=FIRST_TIME, end=START - HOUR) and cluster.list_unproven("long_record")
    if case != "control":
        long_timeout = "7h" if case == "first-total" else "1d"
        for start, active_timeout in [(0, "60s"), (START + 600, long_timeout), (START + 900, "60s")]:
            cluster.declare_exporter(start=start, active_timeout=active_timeout)
        cluster.wait_until_published()
        assert not cluster.is_complete()
    samples = cluster.get_statement("a", "--samples", start=FIRST_TIME, end=START - HOUR)["samples"]
    marked_times = [sample["time"] for sample in samples if sample["coverage"] != "measured"]
    assert not marked_times, f"{len(marked_times)} of {len(samples)} intervals are not measured"
