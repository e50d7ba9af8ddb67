"""Network namespaces for zones, joined by a router in user space that delays their packets. It needs root.

The kernel of the test machine has no `netem`. Zone N has the addresses 10.N.0.0/16, and zone 0 is the caller's namespace.
"""

import ctypes
import fcntl
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import time
from collections import deque
from contextlib import contextmanager, suppress

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MAX_PACKET_BYTES = 1 << 16
LIBC = ctypes.CDLL(None, use_errno=True)


def open_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


class ZoneNetwork:
    def __init__(self, zone_count: int, round_trip_ms: float, mtu: int, sysctls: list[str]) -> None:
        self.delay_s = round_trip_ms / 2000
        self.namespaces, self.tunnels = [], []
        # The IP bytes that have crossed between zones.
        self.forwarded_bytes = multiprocessing.RawValue("Q", 0)
        for zone in range(zone_count):
            if zone > 0 and LIBC.unshare(CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "cannot create a network namespace")
            self.namespaces.append(open_namespace())
            self.tunnels.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(self.tunnels[-1], TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_NO_PI))
            commands = [
                "link set lo up",
                f"link set wan mtu {mtu} txqueuelen 10000 up",
                f"address add 10.{zone}.0.1/16 dev lo",
                f"route add 10.0.0.0/8 dev wan src 10.{zone}.0.1",
            ]
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
            for setting in sysctls:
                subprocess.run(["sysctl", "-q", setting], check=True)
        LIBC.setns(self.namespaces[0], CLONE_NEWNET)
        multiprocessing.Process(target=self.forward_packets, daemon=True).start()

    @contextmanager
    def enter_zone(self, zone: int):
        """Processes that the calling thread starts meanwhile run in `zone`."""
        LIBC.setns(self.namespaces[zone], CLONE_NEWNET)
        try:
            yield
        finally:
            LIBC.setns(self.namespaces[0], CLONE_NEWNET)

    def forward_packets(self) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.nice(-10)
        queue = deque()
        while True:
            timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
            for tunnel in select.select(self.tunnels, [], [], timeout)[0]:
                with suppress(BlockingIOError):
                    for _ in range(64):
                        queue.append((time.monotonic() + self.delay_s, os.read(tunnel, MAX_PACKET_BYTES)))
            while queue and queue[0][0] <= time.monotonic():
                packet = queue.popleft()[1]
                is_ipv4, destination = packet[0] >> 4 == 4, packet[17]
                if is_ipv4 and destination < len(self.tunnels):
                    self.forwarded_bytes.value += os.write(self.tunnels[destination], packet)
