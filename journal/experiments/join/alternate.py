#!/usr/bin/env python3
"""Runs builds of `join_cost` on one core in turns, so that they meet the same load from other tenants.

Usage: alternate.py CORE BINARY... -- ARGUMENT...
"""

import os
import signal
import subprocess
import sys
import time

TURN_SECONDS = 0.1

separator_index = sys.argv.index("--")
core, binaries, arguments = int(sys.argv[1]), sys.argv[2:separator_index], sys.argv[separator_index + 1 :]
processes = [subprocess.Popen([binary, *arguments], stdout=subprocess.PIPE, text=True) for binary in binaries]
time.sleep(1)

# A process has built its blocks when it has one thread left.
loading = list(processes)
while loading:
    for process in [process for process in loading if len(os.listdir(f"/proc/{process.pid}/task")) == 1]:
        process.send_signal(signal.SIGSTOP)
        os.sched_setaffinity(process.pid, {core})
        loading.remove(process)
    time.sleep(0.02)

while running := [process for process in processes if process.poll() is None]:
    for process in running:
        process.send_signal(signal.SIGCONT)
        time.sleep(TURN_SECONDS)
        process.send_signal(signal.SIGSTOP)

for binary, process in zip(binaries, processes):
    for line in process.stdout:
        print(binary, line, end="")
