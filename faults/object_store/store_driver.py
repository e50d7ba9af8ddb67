"""An object store for one test: a directory, or a SeaweedFS server on loopback if $SPLITPATH_WEED_BINARY is set."""

import ctypes
import json
import os
import re
import signal
import subprocess
from pathlib import Path

from cluster_driver import Cluster, is_port_bound, poll_until, reserve_ports

WEED_BINARY = os.environ.get("SPLITPATH_WEED_BINARY")
KEY_ID = "test-key"
SECRET = "test-secret"
# `write_table` writes this file.
CREDENTIALS = {"credentials_file": "credentials"}
TABLE_FILE = "store.toml"
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def exchange_paths(first: Path, second: Path) -> None:
    """Exchanges the two directory entries atomically."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), str(first), None, str(second))


class DirectoryStore:
    """During an outage, `directory` is a dangling symlink. As below a read-only mount point, it cannot be created."""

    def __init__(self, cluster: Cluster) -> None:
        self.directory = cluster.directory / "store"
        self.directory.mkdir()
        self.settings = {"url": self.directory.as_uri()}

    def start_outage(self) -> None:
        unmounted = self.directory.with_name("unmounted")
        unmounted.symlink_to("absent")
        exchange_paths(self.directory, unmounted)

    def end_outage(self) -> None:
        unmounted = self.directory.with_name("unmounted")
        exchange_paths(self.directory, unmounted)
        unmounted.unlink()

    def list_objects(self, pattern: str = "**/*") -> list[Path]:
        """Omits the temporary files of unfinished writes."""
        return sorted(path for path in self.directory.glob(pattern) if path.is_file() and "#" not in path.name)


class S3Store:
    """The server is paused during an outage, so requests hang."""

    def __init__(self, cluster: Cluster) -> None:
        directory = cluster.directory / "weed"
        directory.mkdir()
        credentials = {"accessKey": KEY_ID, "secretKey": SECRET}
        identity = {"name": "test", "credentials": [credentials], "actions": ["Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"{role}.port{suffix}" for role in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")]
        ports = {name: next(cluster.free_ports) for name in names}
        options = [f"-{name}={port}" for name, port in ports.items()]
        options += ["-ip=127.0.0.1", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=100"]
        options += ["-master.telemetry=false", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        with (directory / "weed.log").open("wb") as log:
            self.process = subprocess.Popen([WEED_BINARY, "server", *options], cwd=directory, stdout=log, stderr=log)
        cluster.resources.callback(self.process.wait)
        cluster.resources.callback(self.process.kill)
        assert poll_until(lambda: is_port_bound(ports["s3.port"], "tcp"), 60), (directory / "weed.log").read_text()
        shell = [WEED_BINARY, "shell", f"-master=127.0.0.1:{ports['master.port']}.{ports['master.port.grpc']}"]
        subprocess.run(shell, input=b"s3.bucket.create -name flows\n", check=True, capture_output=True, timeout=60)
        self.settings = {"url": "s3://flows/site", "endpoint": f"http://127.0.0.1:{ports['s3.port']}", **CREDENTIALS}

    def start_outage(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def end_outage(self) -> None:
        self.process.send_signal(signal.SIGCONT)


def create_store(cluster: Cluster) -> DirectoryStore | S3Store:
    return S3Store(cluster) if WEED_BINARY else DirectoryStore(cluster)


def write_table(cluster: Cluster, secret: str = SECRET, **settings: str) -> str:
    """The default intervals are shortened, so that a test need not wait for minutes."""
    settings = {"backup_interval": "200ms", "upload_interval": "500ms", **settings}
    cluster.write_file("credentials", f'access_key_id = "{KEY_ID}"\nsecret_access_key = "{secret}"\n'.encode())
    lines = ["[object_store]", *(f"{key} = {json.dumps(value)}" for key, value in settings.items())]
    return cluster.write_file(TABLE_FILE, "\n".join(lines).encode())


def create_other_cluster(cluster: Cluster) -> Cluster:
    directory = cluster.directory / "other"
    directory.mkdir()
    return Cluster(directory, cluster.resources.enter_context(reserve_ports()), cluster.resources)


def flip_last_bit(path: Path) -> None:
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def prepare_store(cluster: Cluster, **settings: str) -> None:
    """Gives an [object_store] table of `settings` to the nodes of a cluster that is yet to be created."""
    cluster.data_directory.mkdir()
    (cluster.directory / write_table(cluster, **settings)).rename(cluster.data_directory / "object-store.toml")
    (cluster.directory / "credentials").rename(cluster.data_directory / "credentials")


def add_store(cluster: Cluster, **settings: str) -> None:
    """Restarts the existing cluster with an [object_store] table of `settings`."""
    cluster.stop_nodes()
    options = ["--nodes", cluster.node_count, "--taps", ",".join(cluster.tap_names)]
    table = write_table(cluster, **settings)
    cluster.run_command("cluster", "up", "--data-dir", "cluster", *options, "--object-store", table)


def list_store_alarms(cluster: Cluster, pattern: str = "") -> list[str]:
    alarms = cluster.query_json("status")["alarms"]
    return [alarm for alarm in alarms if "object store" in alarm and re.search(pattern, alarm)]


def find_backup(cluster: Cluster) -> tuple[str, int]:
    """Returns the prefix and state version of the backup that `restore` would choose, or ("", 0)."""
    stderr = cluster.run_command("restore", "--config", "cluster/node-1.toml", check=False).stderr
    match = re.search(r"Found the backup (\S+)/(\d+)", stderr)
    return (match[1], int(match[2])) if match else ("", 0)


def wait_for_backup(cluster: Cluster) -> None:
    """Waits for a backup that began after this call. A backup that is in progress has an earlier state."""
    for _ in range(2):
        previous = find_backup(cluster)
        cluster.run_command("links", "set-capacity", f"{previous[1] + 1}G", cluster.tap_names[0])
        cluster.wait_until(lambda previous=previous: find_backup(cluster) != previous, "a new backup")


def restore_from_store(cluster: Cluster, *options: str) -> None:
    """Follows docs/operating/object-storage.md, after all nodes were destroyed."""
    cluster.run_confirmed("restore", "--config", "cluster/node-1.toml", *options)
    for index in range(1, cluster.node_count + 1):
        cluster.start_node(index)
    cluster.wait_until(cluster.has_leader, "a leader")
    command = ["release-lost-data", "--confirm"]
    cluster.wait_until(lambda: not cluster.run_command(*command, check=False).returncode, "the release", timeout=60)
