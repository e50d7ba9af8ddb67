# CPU per byte between processes

## Problem

In a replay of 20M flows (24 taps, 4 nodes, one machine), the network threads took a quarter of all CPU time. rustls
wrote at most 64 KiB per system call, and BBR, the machine's congestion control, set pacing timers even on loopback.

## Options

User plus system CPU-seconds of the whole replay from binary traces, on an idle virtual machine of 8 cores, alternately.

| write limit | read buffer | congestion control | CPU (s) | of which system (s) |
|---|---|---|---|---|
| 64 KiB | 64 KiB | BBR | 17.8, 17.8, 28.7 (the first run, probably with cold memory) | 4.2, 4.0, 14.1 |
| 512 KiB | 64 KiB | BBR | 17.5, 18.8, 18.4 | 3.9, 3.8, 4.8 |
| 256 KiB | 128 KiB | BBR | 17.0, 18.1, 18.3 | 3.6, 3.9, 3.9 |
| 512 KiB | 256 KiB | BBR | 16.5, 17.5, 17.9 | 3.7, 4.0, 4.1 |
| **512 KiB** | **256 KiB** | **Reno** | 16.4, 17.0, 16.9 | 3.5, 3.6, 3.4 |

Only the three together are clearly outside the noise: about 5%. The larger buffer and Reno apply only to peers on the
same host, such as a tap's home node. Between hosts the operator's congestion control stays, and a larger buffer would
let unauthenticated connections occupy four times the memory.

## What remains

From a profile of 24 CPU-seconds on a loaded machine:

| cost | CPU (s) | why it stays |
|---|---|---|
| page faults, and freeing the pages at exit | 2.0 | See `node-memory.md`. A long-running process does not pay it. |
| TCP system calls | 1.4 | |
| AES-GCM | 1.0 | It already uses the vector AES instructions. |
| copies in and around rustls | 0.7 | Its unbuffered interface still allocates and copies each record. Avoiding that means an own record layer on exported keys, with key updates: too much risk for 2 to 3%. |
| direct reads and writes, their buffers, and syncs | 0.9 | See `segment-io.md`. |

## A node in real time

The carrier preset at 62,500 flows/s per node for 35 s, on `17b7bdf`: 950 ns per flow in the nodes.

| cost | share |
|---|---|
| decoding, hashing and joining | 48% |
| page faults; freeing pages at exit | 11%; 3% |
| TCP system calls and `epoll_wait` | 8% |
| disk system calls | 6% |
| AES-GCM; copies on the network thread | 2%; 2% |
| zeroing the buffers of direct reads, since removed | 0.7% |
| the rest, with no function above 1% | 19% |

An idle node with its tap's empty batches takes 8 ms per second, and the leader 12, which is 125 ns per flow at that rate.
Two thirds are 35 wake-ups a second of the network thread, at 150 µs each with cold caches. That profile is flat, and no poll
is faster than Raft's heartbeat, so only fewer batches or a slower failure detector would lower it.

Not tried: bulk transfers share the network thread with saving. If save latency suffers during a correction, give them their
own thread at a lower priority.
