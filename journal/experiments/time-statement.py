#!/usr/bin/env python3
"""Times the statement of 24 links and 400 applications on two nodes, by command line and HTTP.

Usage: time-statement.py BINARY DIRECTORY month|year

Fills DIRECTORY first, unless it holds a cluster. That needs `zstd`, and 1 GB for a month or 5 GB for a year.
"""

import datetime
import os
import random
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

LINKS = [f"link{number:02}" for number in range(1, 25)]
APPLICATION_COUNT = 400
# The value of the range option, the hour count, and the applications of each link and hour.
PERIODS = {"month": ("2026-01", 744, 400), "year": ("2026", 8760, 100)}

binary, directory, period = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
range_value, hour_count, flows_per_link_hour = PERIODS[period]
os.environ["SPLITPATH_CLUSTER"] = str(directory / "client.toml")


def run_command(*arguments):
    return subprocess.run([binary, *arguments], check=True, capture_output=True).stdout


def format_hour_template(link_index):
    """Returns one hour's records, with `@` for the hour. Every interval has both directions."""
    rows = []
    for index in range(flows_per_link_hour):
        minute = index * 12 // flows_per_link_hour * 5 + 1
        times, client = f"@:{minute:02}:00Z,@:{minute:02}:01Z,tcp", f"10.0.{link_index}.1"
        port = 1000 + (link_index * 17 + index) % APPLICATION_COUNT
        rows.append(f"{times},{client},192.0.2.1,50000,{port},{random.randrange(10**10)},7000000,out\n")
        rows.append(f"{times},192.0.2.1,{client},{port},50000,{random.randrange(10**11)},70000000,in\n")
    return "".join(rows)


def fill_cluster():
    directory.mkdir(parents=True, exist_ok=True)
    rule = '[[rule]]\nlabel = "label{}"\napplication = "application{}"\nserver_port = [{}]\n'
    rules_path = directory / "rules.toml"
    rules_path.write_text("".join(rule.format(index % 15, index, 1000 + index) for index in range(APPLICATION_COUNT)))
    paths = [directory / f"{link}.csv.zst" for link in LINKS]
    for link_index, path in enumerate(paths):
        template = format_hour_template(link_index)
        with subprocess.Popen(["zstd", "-qf1", "-o", path], stdin=subprocess.PIPE, text=True) as compressor:
            compressor.stdin.write("start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,packets,direction\n")
            for hour_index in range(hour_count):
                hour = datetime.datetime(2026, 1, 1) + datetime.timedelta(hours=hour_index)
                compressor.stdin.write(template.replace("@", f"{hour:%Y-%m-%dT%H}"))
    run_command("replay", "--nodes=2", "--rules", rules_path, "--data-dir", directory, *paths)


def restart_with_cold_cache():
    run_command("cluster", "down", "--data-dir", directory)
    for path in directory.glob("node-*/reports/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    run_command("cluster", "up", "--nodes=2", "--taps", ",".join(LINKS), "--data-dir", directory)


def fetch_by_command(parameters):
    return run_command("statement", "--format=json", *(f"--{parameter}" for parameter in parameters))


def fetch_by_http(parameters):
    address = tomllib.loads((directory / "node-1.toml").read_text())["http_address"]
    return urllib.request.urlopen(f"http://{address}/api/v1/statement?{'&'.join(parameters)}").read()


if not (directory / "client.toml").exists():
    fill_cluster()
try:
    restart_with_cold_cache()
    run_command("links", "set-group", "peer", *LINKS[:4])
    for parameters in [[f"{period}={range_value}"], [f"{period}={range_value}", "link=peer"]]:
        results = set()
        for fetch_statement in [fetch_by_command, fetch_by_http]:
            restart_with_cold_cache()
            durations = []
            for _ in range(4):
                start_time = time.monotonic()
                results.add(fetch_statement(parameters))
                durations.append(f"{time.monotonic() - start_time:.2f}")
            print(fetch_statement.__name__, *parameters, "cold", durations[0], "warm", *durations[1:])
        assert len(results) == 1 and b'"is_complete": true' in results.pop()
finally:
    run_command("cluster", "down", "--data-dir", directory)
