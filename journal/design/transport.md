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

## Threads, wake-ups and the unbuffered interface in 0.3.0

Raft, saves and handshakes now have their own threads (`overload.md`). One `quick` build ran with and without them at the same time: live
IPFIX, the carrier preset, 250,000 flows/s on four nodes.

| | node CPU per flow (ns) | wake-ups per second | save p99 (ms) |
|---|---|---|---|
| one thread | 645, 550, 595 | 450, 457, 475 | 110, 45, 42 |
| **a thread per lane** | 632, 524, 580 | 463, 473, 492 | 100, 32, 34 |

The threads of the third run:

| thread | ns per flow | wake-ups per second | cause |
|---|---|---|---|
| compute | 223 | 30 | |
| main | 111 | 81 | fetches, with their TLS |
| save | 99 | 103 | three for each of 32 appends |
| save-io | 74 | 156 | five for each append: the handover, the write and the sync |
| main-io | 38 | 62 | reading the log back |
| consensus | 36 | 59 | heartbeats, polls and plans |

**The floor of 15 ns for wake-ups, polls and timers is missed.** Over half of the wake-ups belong to appends, so only fewer batches would remove
them. Three timers are gone: that of the zone meter, that of the search for moved voters, and the pause after a node's report. With the first two, an
idle cluster of four nodes had 80 wake-ups a second and took 9.3 ms per second, against 78 and 7.8 for the release build of 0.2.0: no gain. Raft's heartbeats
and the polls are 46 of those wake-ups. A heartbeat every 400 ms instead of 250 would save an estimated 6 ns per flow, for less margin against
elections, so we left it.

**The unbuffered interface of rustls 0.23 is rejected.** It still copies each decrypted record into a vector. It saves one copy on
receipt, and adds one on sending. `experiments/unbuffered-tls` measures both in memory, in ns per byte:

| | buffered | unbuffered |
|---|---|---|
| send | 0.243, 0.245, 0.236 | 0.261, 0.265, 0.237 |
| receive | 0.286, 0.289, 0.273 | 0.254, 0.262, 0.248 |

A node receives about 120 bytes per flow and sends 50, so it would gain 3 ns per flow, for an own replacement of tokio-rustls.
