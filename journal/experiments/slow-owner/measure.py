"""Runs five nodes for 9 minutes, of which the last gets a quarter of the time, and prints the join times of each step.

Usage: measure.py BINARY
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

binary = sys.argv[1]
os.environ["SPLITPATH_LOG"] = "warn,splitpath_engine=debug"
os.environ["NO_COLOR"] = "1"


def run_command(*arguments):
    return subprocess.run([binary, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


with tempfile.TemporaryDirectory() as name:
    directory = Path(name)
    traffic = "--preset carrier --taps 4 --rate 400000 --duration 9m --start 2027-01-04T00:10:00Z --hot-key-share 0.1"
    taps = run_command("bench", "prepare", "--output-dir", directory, *traffic.split()).strip()
    data = ["--data-dir", directory / "cluster"]
    up = ["cluster", "up", "--nodes", 5, "--taps", taps, *data]
    client = ["--cluster", directory / "cluster/client.toml"]
    run_command(*up, "--rules", directory / "rules.toml")
    run_command("cluster", "down", *data)
    for path in directory.glob("cluster/node-*.toml"):
        path.write_text(path.read_text().replace("[engine]\n", "[engine]\ncheckpoint_interval_ms = 60000\n"))
    run_command(*up)
    slow_pid = int((directory / "cluster/node-5.pid").read_text())
    try:
        options = [*client, "--workload", directory / "workload.toml", "--real-time-from", int(time.time()) * 1000 + 3000]
        senders = [
            subprocess.Popen(map(str, [binary, "bench", "tap", *options, "--name", tap, "--result", directory / tap]))
            for tap in taps.split(",")
        ]
        while any(sender.poll() is None for sender in senders):
            os.kill(slow_pid, signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(slow_pid, signal.SIGCONT)
            time.sleep(0.01)
        print(run_command("bench", "summarize", *client, *(directory / tap for tap in taps.split(","))))
    finally:
        os.kill(slow_pid, signal.SIGCONT)
        run_command("cluster", "down", *data)
    seconds = defaultdict(lambda: [0.0] * 5)
    for index, path in enumerate(sorted(directory.glob("cluster/node-*.log"))):
        text = path.read_text()
        print(*re.findall(r".*changing the weights.*", text), sep="\n")
        for until, value, unit in re.findall(r'joined a step until="?([^" ]+).* join=([\d.]+)(\S*)s', text):
            seconds[until][index] += float(value) * {"": 1, "m": 1e-3}.get(unit, 0)
    for until, values in sorted(seconds.items()):
        print(until, *(f"{value:.2f}" for value in values))
