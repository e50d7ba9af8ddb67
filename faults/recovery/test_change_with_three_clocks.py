"""N742: a change without `--from` is refused if no majority of the clocks agrees. Requires libfaketime."""

import re
import time

import pytest

from flow_encoding import HOUR, format_time
from known_support import build_clock_environment


@pytest.mark.parametrize("second_offset", ["+0", "-20d"], ids=["control", "three-times"])
def test_change_is_not_backdated(cluster, second_offset):
    """All three nodes answer. The clock of node-1 is 40 days behind, and that of node-2 has `second_offset`."""
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", 1)
    for index, offset in ((1, "-40d"), (2, second_offset)):
        cluster.stop_node(index)
        offset_path = cluster.directory / cluster.write_file(f"offset-{index}", offset.encode())
        cluster.start_process("node", "--config", f"cluster/node-{index}.toml", **build_clock_environment(offset_path))
        time.sleep(6)

    result = cluster.run_command("contracts", "set", "a", "--price", 2, "--yes", check=False)

    if result.returncode == 0:
        assert re.search(r"from (\S+Z) on", result.stderr)[1] > format_time(time.time() - HOUR), result.stderr
    else:
        assert second_offset != "+0", result.stderr
        assert "clocks disagree" in result.stderr
