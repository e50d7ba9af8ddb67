"""After a wrong option is corrected, later input does not use the exporter state of the wrong one."""

import pytest

from cluster_driver import Cluster
from flow_encoding import HOUR, START, build_nfdump_row, encode_nfdump, format_time
from interval_checker import assert_measured_intervals_exact

OPTIONS = ["--time-zone", "UTC", "--running-totals"]
# The options of the first command, and the start that they give its records.
FIRST_COMMANDS = {
    "control": (OPTIONS, START),
    "running-totals": (["--time-zone", "UTC"], START),
    "time-zone": (["--time-zone", "+08:00", "--running-totals"], START - 8 * HOUR),
}


@pytest.mark.parametrize("case", FIRST_COMMANDS)
def test_file_after_corrected_one_continues_its_totals(cluster: Cluster, case: str) -> None:
    cluster.start_nodes()
    rows = [build_nfdump_row(START, START + 60 * minute, 1000 * minute) for minute in range(1, 61)]
    first_options, start = FIRST_COMMANDS[case]
    cluster.send_file("0.json", encode_nfdump(rows[:30]), *first_options)
    time_range = ["--from", format_time(start), "--to", format_time(start + HOUR // 2)]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "wrong option", "--confirm")
    cluster.send_file("0.json", encode_nfdump(rows[:30]), *OPTIONS)
    cluster.send_file("1.json", encode_nfdump(rows[30:]), *OPTIONS)
    assert_measured_intervals_exact(cluster, 5000)
