"""Prints the peak memory and slowest fetches of a backlog, takeover, drain and reclassification (K41, K44, K46).

Usage: SPLITPATH_BINARY=... unshare --net python3 backlog_load.py NODE_COUNT TAP_COUNT BUDGET_MIB GENERATOR_OPTION...
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from close_load import count_rows, log_event
from cluster_driver import Cluster
from configured_cluster import start_configured_nodes
from flow_encoding import HOUR, START, format_time


def run_phases(cluster, node_count, tap_count, budget_mib, options):
    taps, trace = (
        [f"link{index + 1:0{max(2, len(str(tap_count)))}}" for index in range(tap_count)],
        cluster.directory / "trace",
    )
    cluster.run_command(
        "generate",
        "--output-dir",
        trace,
        "--format",
        "trace",
        "--taps",
        tap_count,
        "--start",
        format_time(START + HOUR - 90),
        *options,
        timeout=300,
    )
    taps = sorted(path.stem for path in trace.glob("*.trace"))
    cluster.write_file("rules.toml", (trace / "rules.toml").read_bytes())
    cluster.write_file("other.toml", b'[[rule]]\nlabel = "download"\nmin_download_percent = 80\n')
    cluster.environment["SPLITPATH_LOG"] = "warn,splitpath_engine=debug"
    settings = {"memory_budget_bytes": budget_mib << 20} | json.loads(os.environ.get("ENGINE", "{}"))
    processes = start_configured_nodes(cluster, taps, node_count=node_count, engine_settings=settings)
    expected = count_rows(json.loads((trace / "expected.json").read_text()))
    log = (cluster.directory / "node.log").open()

    def finish_phase(name):
        started_at = time.monotonic()
        cluster.wait_until(
            lambda: json.loads(cluster.run_command("status", "--format", "json", check=False).stdout or "{}").get(
                "is_caught_up"
            ),
            name,
            200,
        )
        peaks = []
        for process in processes.values():
            status = Path(f"/proc/{process.pid}/status").read_text()
            peaks.append(
                (int(status.split("VmHWM:")[1].split()[0]) - int(status.split("RssFile:")[1].split()[0])) >> 10
            )
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")
        fetches = sorted(map(float, re.findall(r"fetched a step.*elapsed=([\d.]+)s", log.read())))
        log_event(
            f"{name}: {time.monotonic() - started_at:.1f} s, peak anonymous MiB {peaks}, "
            f"{len(fetches)} fetches over 1 s: {[round(value, 1) for value in fetches[-12:]]}"
        )

    for tap in taps:
        cluster.run_command("tap", "--name", tap, "--until", START + 3 * HOUR, trace / f"{tap}.trace", timeout=200)
        (trace / f"{tap}.trace").unlink()
    time.sleep(1)
    finish_phase("backlog")
    assert count_rows(cluster.query_json("report")) == expected
    cluster.run_command("rules", "reclassify", "other.toml", timeout=200)
    finish_phase("reclassification")
    cluster.run_command("rules", "reclassify", "rules.toml", timeout=200)
    time.sleep(1.5)
    victim = processes.pop("node-2")
    victim.kill()
    victim.wait()
    finish_phase("reclassification with a failed node")
    assert count_rows(cluster.query_json("report")) == expected
    log_event("PASSED")


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    directory = Path(tempfile.mkdtemp(prefix="backlog-"))
    with ExitStack() as resources:
        run_phases(Cluster(directory, range(23000, 23050), resources), *map(int, sys.argv[1:4]), sys.argv[4:])
    shutil.rmtree(directory)
