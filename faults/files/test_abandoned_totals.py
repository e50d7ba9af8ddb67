"""K61: running totals never count twice after a file whose command was killed and not repeated."""

import pytest

from flow_encoding import Exporter
from known_support import encode_running_totals, expire_first_hours, is_refusal, list_interval_bytes


@pytest.mark.parametrize("abandoned_index", [0, 1], ids=["first-file", "second-file"])
@pytest.mark.parametrize("case", ["retained", "past-retention", "single-pass"])
def test_no_interval_exceeds_its_totals(cluster, abandoned_index, case):
    """Every later file is tried, also after a refusal."""
    cluster.start_nodes()
    exporter = Exporter()
    for index in range(3):
        messages = encode_running_totals(exporter, range(20 * index, 20 * index + 20))
        name = cluster.write_file(f"{index}.ipfix", b"".join(messages))
        if index != abandoned_index:
            result = cluster.run_tap(*["--single-pass"] * (case == "single-pass"), name, check=False)
            assert result.returncode == 0 or is_refusal(result)
            continue
        log_filter = "warn,splitpath_tap::sender=debug"
        command = cluster.start_process("tap", "--name", "a", "--rate", 80, name, SPLITPATH_LOG=log_filter)
        cluster.wait_until(lambda: cluster.tap_log_path.read_text().count("saved a batch") >= 4, "4 saved batches")
        command.kill()
        if case == "past-retention":
            expire_first_hours(cluster)
    cluster.publish_hours()
    assert max(list_interval_bytes(cluster, 12)) == 50_000
