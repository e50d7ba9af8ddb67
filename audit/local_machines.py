"""Runs the machines of a scenario on one host, and injects their external faults. Requires root.

Each machine has a network namespace on one bridge, and each gateway an ext4 image. A power loss shuts that file
system down without a flush, which discards the dirty pages and the uncommitted journal. Writes that had reached the
image survive whole, so it models neither torn sectors nor a disk's volatile cache.
"""

import ctypes
import fcntl
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from audit import REPOSITORY_DIRECTORY
from audit.client import create_operation
from audit.deployment import STORE_DIRECTORY_NAME, write_deployment
from audit.history import append_operation
from audit.machine import AUDIT_COMMAND
from audit.scenarios import SCENARIOS, ExternalFault

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
DISK_SIZE = "2G"
START_DELAY_S = 20
UNMOUNT_TIMEOUT_S = 30


def run_program(*arguments: object, stdin_text: str = "") -> None:
    subprocess.run(list(map(str, arguments)), check=True, input=stdin_text.encode(), stdout=subprocess.DEVNULL)


def enter_private_namespaces() -> None:
    """Gives this process its own mounts, and a network without a route to any other."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create namespaces, which requires root")
    run_program("mount", "--make-rprivate", "/")
    run_program("ip", "link", "set", "lo", "up")


class LocalMachines:
    def __init__(self, directory: Path, name: str, binary: Path, previous_binary: Path) -> None:
        self.directory = directory
        self.name = name
        self.scenario = SCENARIOS[name]
        self.binary = binary
        self.previous_binary = previous_binary
        self.hosts = [f"192.0.2.{index + 1}" for index in range(self.scenario.gateway_count + 1)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.start_time_s = 0

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"data-{index}"

    def build_entry_command(self, index: int) -> list[str]:
        return ["nsenter", f"--net={self.directory}/network-{index}"]

    def mount_disk(self, index: int) -> None:
        run_program("mount", "-o", "loop,discard", self.directory / f"disk-{index}", self.get_data_directory(index))

    def unmount_disk(self, index: int) -> None:
        """Waits for the killed processes to close their files."""
        deadline_s = time.monotonic() + UNMOUNT_TIMEOUT_S
        while subprocess.run(["umount", self.get_data_directory(index)], stderr=subprocess.DEVNULL).returncode:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the disk of machine {index} was busy for {UNMOUNT_TIMEOUT_S} s")
            time.sleep(0.05)

    def create_machines(self) -> None:
        run_program("ip", "link", "add", "switch", "up", "type", "bridge")
        for index, host in enumerate(self.hosts):
            namespace_path = self.directory / f"network-{index}"
            namespace_path.touch()
            run_program("unshare", f"--net={namespace_path}", "true")
            commands = f"link add port{index} type veth peer name eth0 netns {namespace_path}\n"
            run_program("ip", "-batch", "-", stdin_text=f"{commands}link set port{index} master switch\n")
            commands = f"address add {host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
            run_program(*self.build_entry_command(index), "ip", "-batch", "-", stdin_text=commands)
            self.get_data_directory(index).mkdir()
            if index < self.scenario.gateway_count:
                options = ["-q", "-m0", "-b4096", "-Elazy_journal_init=1"]
                run_program("mkfs.ext4", *options, self.directory / f"disk-{index}", DISK_SIZE)
                self.mount_disk(index)

    def start_machine(self, index: int) -> None:
        run_program("ip", "link", "set", f"port{index}", "up")
        options = [f"--binary={self.binary}", f"--previous-binary={self.previous_binary}"]
        options += [f"--workload-dir={self.directory}/work", f"--data-dir={self.get_data_directory(index)}"]
        options += [f"--output-dir={self.directory}/output-{index}", f"--index={index}"]
        options += [f"--start-time={self.start_time_s}"] + ["--dedicated-disk"] * (index < self.scenario.gateway_count)
        command = [*self.build_entry_command(index), *AUDIT_COMMAND, "run", *options]
        with (self.directory / f"machine-{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0, cwd=REPOSITORY_DIRECTORY
            )

    def cut_power(self, indexes: tuple[int, ...]) -> None:
        for index in indexes:
            os.killpg(self.processes[index].pid, signal.SIGSTOP)
        for index in indexes:
            # Without its link, the machine resets no connection.
            run_program("ip", "link", "set", f"port{index}", "down")
            if not self.get_data_directory(index).is_mount():
                raise RuntimeError(f"the disk of machine {index} is not mounted")
            descriptor = os.open(self.get_data_directory(index), os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
        for index in indexes:
            os.killpg(self.processes[index].pid, signal.SIGKILL)
            self.processes.pop(index).wait()
            self.unmount_disk(index)
            self.mount_disk(index)

    def drop_packets(self, senders: tuple[int, ...], receivers: tuple[int, ...]) -> None:
        addresses = ", ".join(self.hosts[index] for index in senders)
        rules = "table ip faults { chain input { type filter hook input priority 0; ip saddr { %s } drop; }; }"
        for index in receivers:
            run_program(*self.build_entry_command(index), "nft", rules % addresses)

    def inject_fault(self, fault: ExternalFault) -> Iterator[bool]:
        """Yields whether one host can model `fault`, after its start. Ends the fault when it is resumed."""
        store_directory = self.directory / "work" / STORE_DIRECTORY_NAME
        match fault.kind:
            case "power loss" | "destruction":
                self.cut_power(fault.machines)
                yield True
                for index in fault.machines:
                    self.start_machine(index)
            case "partition" | "one-way partition":
                others = fault.peers or tuple(set(range(len(self.hosts))) - set(fault.machines))
                self.drop_packets(fault.machines, others)
                if fault.kind == "partition":
                    self.drop_packets(others, fault.machines)
                yield True
                for index in range(len(self.hosts)):
                    run_program(*self.build_entry_command(index), "nft", "flush ruleset")
            case "store outage":
                run_program("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", store_directory)
                yield True
                run_program("umount", "--lazy", store_directory)
            case "slow disk" | "slow network":
                yield False

    def inject_faults(self) -> None:
        """The faults that can be modelled must not overlap."""
        for fault in self.scenario.external_faults:
            time.sleep(max(0, self.start_time_s + fault.start_s - time.time()))
            operation, phases = create_operation("fault", fault=fault.kind, target=str(fault)), self.inject_fault(fault)
            if not next(phases):
                print(f"not modelled: {fault}")
                continue
            if fault.end_s is not None:
                time.sleep(max(0, self.start_time_s + fault.end_s - time.time()))
                operation["end"] = time.time()
                next(phases, None)
            append_operation(self.directory / "faults.jsonl", operation)

    def run_scenario(self, rate_per_node: int, seed: int) -> None:
        first_binary = self.previous_binary if self.scenario.starts_with_previous_release else self.binary
        write_deployment(first_binary, self.directory / "work", self.name, self.hosts, rate_per_node, seed)
        self.create_machines()
        self.start_time_s = int(time.time()) + START_DELAY_S
        try:
            for index in range(len(self.hosts)):
                self.start_machine(index)
            self.inject_faults()
            if status := self.processes[len(self.hosts) - 1].wait():
                raise RuntimeError(f"the client machine exited with status {status}")
        finally:
            for process in self.processes.values():
                process.terminate()
                process.send_signal(signal.SIGCONT)
            for process in self.processes.values():
                process.wait()
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
            for path in self.directory.glob("disk-*"):
                path.unlink()
