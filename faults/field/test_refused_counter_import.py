"""CA4: a `counters import` that fails must have no effect, or say that samples were stored (PH1)."""

import re

import pytest

from flow_encoding import DAY, HOUR, INTERVAL, START, build_rate_records, encode_csv, format_time

MEGABIT_BYTES = 125_000 * INTERVAL
MAX_SAMPLE_COUNT = 110_000


def import_counters(cluster, link, start, sample_count, **options):
    rows = (
        f"{format_time(start + index * INTERVAL)},{index * 900 * MEGABIT_BYTES},0" for index in range(sample_count + 1)
    )
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
    return cluster.run_command("counters", "import", "--link", link, path, timeout=110, **options)


@pytest.mark.slow
@pytest.mark.parametrize("free_count", [0, 1000], ids=["control", "limit-reached-on-later-day"])
def test_refused_import_stores_no_sample(cluster, free_count):
    """The samples of link b leave room for `free_count` of the 1,440 samples of link a."""
    cluster.start_nodes("a", "b")
    import_counters(cluster, "b", START - 400 * DAY, MAX_SAMPLE_COUNT - free_count)
    result = import_counters(cluster, "a", START - 4 * DAY, 5 * DAY // INTERVAL, check=False)
    assert result.returncode, "the import is within the limit"
    hour = START - 4 * DAY
    cluster.send_file("flows.csv", encode_csv(build_rate_records(hour, [100] * 12, direction="in", packets=2_500_000)))
    cluster.publish_hours(hour + HOUR, timeout=90)

    checked_periods = cluster.get_statement(start=hour, end=hour + HOUR)["checked_periods"]
    states_effect = re.search(r"had saved the samples before \d{4}-", result.stderr)
    assert states_effect or not checked_periods, f"{result.stdout}{result.stderr}"
