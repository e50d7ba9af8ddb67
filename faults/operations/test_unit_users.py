"""G14: with the units' users and the manual's ownership, a tap saves, but cannot read its host's node files."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from flow_encoding import build_records, encode_csv

REPOSITORY = Path(__file__).parents[2]
USER_IDS = {"splitpath": 61001, "splitpath-node": 61002}


def read_unit_setting(unit, name):
    return re.search(rf"^{name}=(.*)", (REPOSITORY / "deploy/systemd" / unit).read_text(), re.MULTILINE)[1]


def prepare_service(unit, root):
    """Creates the unit's state directory as systemd does. Returns the options that run a process as its user."""
    user_id = USER_IDS[read_unit_setting(unit, "User")]
    state_directory = root / "lib" / read_unit_setting(unit, "StateDirectory").replace("%i", "a")
    state_directory.mkdir(int(read_unit_setting(unit, "StateDirectoryMode"), 8), parents=True, exist_ok=True)
    os.chown(state_directory, user_id, user_id)
    environment = {"STATE_DIRECTORY": str(state_directory), "PATH": os.defpath}
    return {"user": user_id, "group": user_id, "extra_groups": [], "cwd": root, "env": environment}


def apply_documented_ownership(directory):
    command = re.search(
        r"^chown .*/etc/splitpath.*", (REPOSITORY / "docs/operating/operations.md").read_text(), re.MULTILINE
    )[0]
    command = command.replace("/etc/splitpath", ".")
    command = re.sub(r"splitpath(-node)?", lambda name: str(USER_IDS[name[0]]), command)
    subprocess.run(["sh", "-c", command], cwd=directory, check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_tap_cannot_read_node_files(cluster):
    # Other users cannot enter pytest's directories.
    root = Path(cluster.resources.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
    root.chmod(0o755)
    binary = shutil.copy(cluster.binary, root / "splitpath")
    hosts = [f"127.0.0.1:{cluster.base_port + 4 * index}" for index in range(3)]
    options = ["--hosts", ",".join(hosts), "--taps", f"a@{hosts[0]}", "--output-dir", "site", "--data-dir", "data"]
    cluster.run_command("provision", *options)
    cluster.environment["SPLITPATH_CLUSTER"] = "site/client.toml"
    shutil.copytree(cluster.directory / "site/hosts" / hosts[0], root / "etc")
    configuration = root / "etc/node.toml"
    data_directory = root / "lib/splitpath/node"
    configuration.write_text(configuration.read_text().replace('"data"', f'"{data_directory}"'))
    apply_documented_ownership(root / "etc")
    (root / "a.csv").write_bytes(encode_csv(build_records(range(120), 1000)))

    node_options = prepare_service("splitpath-node.service", root)
    tap_options = prepare_service("splitpath-tap@.service", root)
    node = cluster.resources.enter_context(
        subprocess.Popen([binary, "node", "--config", configuration], **node_options)
    )
    cluster.resources.callback(node.kill)
    cluster.permit_creation(f"site/hosts/{hosts[1]}/data")
    for host in hosts[1:]:
        cluster.start_process("node", "--config", f"site/hosts/{host}/node.toml")
    cluster.wait_until(lambda: cluster.has_leader() and len(cluster.query_json("status")["nodes"]) == 3, "3 nodes")
    tap_command = [binary, "tap", "--cluster", "etc/tap-a.toml", "--name", "a", "a.csv"]
    subprocess.run(tap_command, check=True, timeout=60, **tap_options)

    for path in [root / "etc/node.pem", data_directory / "control/identity", Path(f"/proc/{node.pid}/environ")]:
        result = subprocess.run(["cat", path], capture_output=True, **tap_options)
        assert b"Permission denied" in result.stderr, path
