# The live tap outside its decoder

## Problem
Receiving, spooling and sending took 21 of a tap's 61 ms per second at 62,500 flows/s. Twice nfcapd's rate allows 28 in all.

## Method
`scripts/measure_live.py` feeds all builds at once for 45 s. Times per thread are from `/proc/PID/task/*/schedstat` over 25 s.
The machine was a busy Zen 5 guest, so only the figures of one run compare. New builds are `quick`, and 0.2.0 is a release build.

## Changes

| change | thread | before | after |
|---|---|---|---|
| `recvmmsg`, one lock per 16 datagrams, slots of the staging file as the only buffer, `SO_MEMINFO`. Against its parent, one run | receiver, ms/s | 16.8 | 14.8 |
| | writer, ms/s | 3.1 | 2.3 |
| the same against 0.2.0, router and probe | receiver, ms/s | 19.0, 12.9 | 16.9, 9.3 |
| | writer, ms/s | 3.5, 2.7 | 2.3, 2.2 |
| four links: queues in columns | whole tap, s | 4.11, 4.39 | 3.96, 4.32 |
| four links: one thread decodes 16 steps in a row | whole tap, s | 4.11, 3.92 | 3.88, 3.77 |

Three of those four links had no records. One link took 3.04 and 2.93 s, 0.2.0 3.63 and 3.53 s, and nfcapd 4.16 and 4.15 s.
With the probe's two-way records, nfcapd was faster: 1.82 s against 2.37 s. The source's own thread, frames without a second
checksum, and releases without probing for snapshots were not timed alone.

IPFIX over TCP took 2.48 s, and the same bytes on standard input 2.32 s, one run. Both are below the figures for UDP.

Datagrams are still copied once, from a buffer in the L1 cache. `recvmmsg` cannot pack datagrams of unknown length, and
`recvfrom` into the slot would hold the lock across system calls. [vector-decoding.md](vector-decoding.md) later did that.

## What remains
The goal is missed: a router's export reaches 1.4 times nfcapd's rate. The decoder and builder have 60% of the tap.

- About two thirds of the receiver is the kernel's receive path, which reads buffers that another core has written.
- At 1,500 flows/s, a tap takes 13 ms/s, as in 0.2.0, for 107 wake-ups per second. The drain every 20 ms causes 54, the writer's
  syncs 25, and the sender 20, of which timers are about a third. The sender was left as it is.
- Reusing segment files (not built) could save about 1 ms/s of journal commits. A reader would have to tell old frames from
  new ones, which the checksum's seed does not allow.
- A socket that systemd holds loses nothing in a crash, so it could be drained once per batch (not built; an estimated 4 ms/s).
  A tap cannot verify that anything else holds the socket.
- `UDP_GRO` is the next step for the receiver. Loopback does not coalesce, so it needs a real interface to measure.
