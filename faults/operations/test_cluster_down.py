"""`cluster down` returns only when the ports of the nodes are free."""

import subprocess
import sys

from cluster_driver import is_port_bound

# Shuts down like a node that is descheduled between the release of its lock and its exit.
SLOW_NODE = """
import fcntl, os, signal, socket, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
listener = socket.create_server(("127.0.0.1", int(sys.argv[2])))
with open(sys.argv[1], "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    print(os.getpid(), end="", file=lock, flush=True)
    print("ready", flush=True)
    signal.sigwait([signal.SIGTERM])
time.sleep(3)
"""


def test_cluster_down_waits_for_process_that_has_released_its_lock(cluster):
    cluster.start_nodes()
    cluster.stop_nodes()
    command = [sys.executable, "-c", SLOW_NODE, cluster.data_directory / "node-1" / "lock", str(cluster.base_port)]
    process = cluster.resources.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    cluster.resources.callback(process.kill)
    assert process.stdout.readline() == b"ready\n"
    cluster.run_command("cluster", "down", "--data-dir", "cluster")
    assert not is_port_bound(cluster.base_port, "tcp")
