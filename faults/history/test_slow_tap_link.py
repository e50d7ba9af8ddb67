"""A slow network between a tap and its nodes costs only time."""

import json
import subprocess
from pathlib import Path

import pytest

from cluster_driver import Cluster, poll_until
from flow_encoding import HOUR, START, format_time
from test_asymmetric_partitions import enter_network_namespace  # noqa: F401 (an autouse fixture)

pytestmark = pytest.mark.slow

# nftables identifies the sockets of the tap by this group id.
TAP_GROUP = 3001
FLOW_RATE = 2000
DURATION = 100
# Three copies of the tap's batches have about 15 MB, which take 15 s at this rate.
SLOW_MEGABIT_RATE = 8
SAVE_TIMEOUT = 75


def limit_tap_bandwidth(megabit_rate: int) -> None:
    """Limits what the tap sends to `megabit_rate` Mbit/s. Other traffic has no limit."""
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:10 htb rate {megabit_rate}mbit quantum 1500",
        f"tc qdisc add dev lo parent 1:10 tbf rate {megabit_rate}mbit burst 64k latency 50ms",
    ):
        subprocess.run(command.split(), check=True)
    table = f"""table inet faults {{
        chain output {{ type filter hook output priority 0; meta skgid {TAP_GROUP} meta priority set "1:10"; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)


def generate_input(cluster: Cluster, input_format: str) -> int:
    """Starts the nodes, and returns the total bytes of the file of link01 in the directory `input`."""
    cluster.start_nodes("link01")
    options = ["--taps", 1, "--rate", FLOW_RATE, "--duration", f"{DURATION}s"]
    cluster.run_command(
        "generate", "--output-dir", "input", "--format", input_format, "--start", format_time(START), *options
    )
    reports = json.loads((cluster.directory / "input" / "expected.json").read_text())
    return sum(report["total_bytes"] for report in reports)


def start_limited_tap(cluster: Cluster, *options: object, stdin_path: Path = Path("/dev/null")) -> subprocess.Popen:
    with cluster.tap_log_path.open("ab") as log, stdin_path.open("rb") as stdin:
        process = subprocess.Popen(
            [cluster.binary, "tap", "--name", "link01", *map(str, options)],
            cwd=cluster.directory,
            env=cluster.environment,
            stdin=stdin,
            stdout=log,
            stderr=log,
            group=TAP_GROUP,
        )
    cluster.resources.callback(process.wait)
    cluster.resources.callback(process.kill)
    return process


def assert_input_saved(cluster: Cluster, tap: subprocess.Popen, expected_bytes: int) -> None:
    poll_until(lambda: tap.poll() is not None, SAVE_TIMEOUT)
    assert tap.returncode == 0, cluster.tap_log_path.read_text()[-600:]
    cluster.publish_hours(START + 6 * HOUR)
    assert cluster.get_total_bytes() == expected_bytes


@pytest.mark.parametrize("options", [pytest.param(["--rate", 15_000], id="control"), pytest.param([], id="full_speed")])
def test_file_is_saved_over_slow_link(cluster: Cluster, options: list[object]) -> None:
    """The control has the same link and the same file, paced so that each batch is small."""
    expected_bytes = generate_input(cluster, "trace")
    limit_tap_bandwidth(SLOW_MEGABIT_RATE)

    tap = start_limited_tap(cluster, *options, "input/link01.trace")

    assert_input_saved(cluster, tap, expected_bytes)


@pytest.mark.parametrize(
    "megabit_rate", [pytest.param(1000, id="control"), pytest.param(SLOW_MEGABIT_RATE, id="slow_link")]
)
def test_spooled_backlog_is_saved_over_slow_link(cluster: Cluster, megabit_rate: int) -> None:
    """The live tap starts with a backlog, as after an outage."""
    expected_bytes = generate_input(cluster, "csv")
    limit_tap_bandwidth(megabit_rate)

    options = ["--spool-dir", "spool", "--max-delay", "1d", "--stdin"]
    tap = start_limited_tap(cluster, *options, stdin_path=cluster.directory / "input" / "link01.csv")

    assert_input_saved(cluster, tap, expected_bytes)
