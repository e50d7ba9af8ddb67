"""VB8 and VB9: a printed command passes the link's name as one unchanged argument."""

import html
import os
import re
import shutil
import subprocess

import pytest

from flow_encoding import START, build_rate_records, encode_csv
from test_printed_commands import run_in_shell


@pytest.mark.parametrize("name", ["control", "AT&T", "east west"])
def test_command_on_empty_dashboard_runs(cluster, name):
    """VB8."""
    browser = shutil.which("chromium") or pytest.skip("chromium is not installed")
    cluster.start_nodes(name)
    options = ["--headless", "--disable-background-networking", "--disable-component-update", "--no-first-run"]
    options += ["--virtual-time-budget=4000"] + ["--no-sandbox"] * (os.geteuid() == 0)
    options += [f"--user-data-dir={cluster.directory}/browser", "--dump-dom"]
    url = f"http://127.0.0.1:{cluster.base_port + 1}/"
    page = subprocess.run([browser, *options, url], capture_output=True, text=True, timeout=90).stdout
    command = html.unescape(re.search("Send a file with: ([^<]+)", page)[1])
    path = cluster.write_file("flows.csv", encode_csv(build_rate_records(START, [100] * 12)))

    status, output = run_in_shell(cluster, command.replace("CLIENT_TOML", "cluster/client.toml").replace("FILE", path))

    assert status == 0, output


@pytest.mark.parametrize("name", ["control", "-east"])
def test_withdrawal_for_name_with_leading_hyphen_runs(cluster, name):
    """VB9."""
    cluster.start_nodes("a", name)
    for megabit_rate in (100, 200):
        path = cluster.write_file(f"{megabit_rate}.csv", encode_csv(build_rate_records(START, [megabit_rate] * 12)))
        result = cluster.run_command("tap", f"--name={name}", path, check=False)

    status, output = run_in_shell(cluster, re.search(r"`(splitpath records withdraw [^`]+)`", result.stderr)[1])

    assert status == 0, output
