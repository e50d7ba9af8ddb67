# From 24 to 240 nodes, and what limits 1,000

## Problem

With 240 nodes and taps, CPU per flow should stay within 1.5 times that with 24, and the report should follow within
10 s. The first run on one machine cost 4.7 times as much. `docs/reference/performance.md` has the current figures.

## Measurements

**One machine**, 16 shared cores, two minutes of event time as a backlog, start-up included. Three alternating runs,
all exact. Other work kept the load average between 80 and 210.

| nodes and taps | flows/s | flows per CPU-second | cost of 240 nodes relative to it | report after the last watermark (s) |
|---|---|---|---|---|
| 240 | 750,000 | 372k, 424k, 392k | | 47, 39, 40 |
| 24, the same total load | 750,000 | 1,083k, 1,345k, 1,198k | 3.1 | 7.4, 6.9, 3.2 |
| 24, the same load per node | 75,000 | 753k, 820k, 757k | 1.9 | 2.0, 1.5, 1.3 |

Both targets are **missed** there. The report delay is mostly the backlog waiting for cores, and the starved voters held
up to six further elections in a run.

**24 virtual machines of 4 cores**, three minutes in real time, one run each, before pacing and the last two changes below.

| nodes and taps | flows/s | flows per CPU-second | against 24 nodes (about 700k at either load) | report (s) |
|---|---|---|---|---|
| 240 | 15M | 622k | 1.14 | 11.0 |
| 240 | 1.5M | 227k | 3.1 | 6.9 |

The two runs fit 1.3 µs per flow plus a fixed 19 ms per second for each node with its tap. So the CPU target holds once
a node has about 25,000 flows/s, and is missed where 240 nodes share the work of 24.

## Where the CPU goes at 240 nodes

A run of the first table, with 191 CPU-seconds:

| work | share | grows with |
|---|---|---|
| the taps: generating, encoding, sending | 14% | flows |
| hashing and joining | 18% | flows |
| nodes' network threads, apart from handshakes | 29% | N² fetches per step, N² commit deliveries, and bytes |
| TLS handshakes | 13% | N², once |
| page faults, and freeing memory at exit | 17% | memory, once |
| encoding and summing totals | 5% | N × taps, per commit |
| disk threads and others | 4% | batches |

The profile of the network threads is flat: 480 processes wake with cold caches. In real time a fixed cost is added that
does not depend on N: each tap makes eight synced appends a second, however small. `--batch-interval-ms 1000` divides
those by four (`save-protocol.md`). The default stays, because a record waits that long for its batch.

## Changes

| change | gain alone |
|---|---|
| P-256 keys and X25519 (`security.md`) | they replaced 45% and 14% of the CPU |
| small pages (`node-memory.md`) | 240 nodes: 392 to 340 CPU-seconds, one run each, the second also with the prefetch |
| totals in one small table per (interval, tap, direction), with two join changes of the same hour | 120 nodes: 54.8, 59.9, 59.1 to 55.9, 54.2, 55.9 node CPU-seconds |
| small responses extracted on the network thread; waiting tasks release the control state, so that commands do not copy it; followers poll at most once per N ms | then to 56.4, 53.2, 51.0 |

The last two rows are about 4% each, which is within the spread. They were expected to give more.

Not built: one connection per pair instead of two, which halves a cost that is paid once; and TLS resumption across nodes,
which needs a shared ticket key and still exchanges keys.

## Removing the quadratic costs

| cost | change | gain at 240 nodes, by message sizes |
|---|---|---|
| The leader merged all sums and rewrote the open hour | `totals.md` | 200 to 14 MB received per commit |
| Each plan repeated all prefetched reads | It has only the added ones | about 25 to 7 KB per plan and node; the rest is mostly the streams' positions |
| Each tap read the whole state every 10 s | It sends the digest of its membership, and gets an answer only after a change | the whole state to a few bytes per tap |

With 62,500 flows/s per node, 8 s of event time and the carrier preset without hot keys, nodes took 770 ns per flow at 8 nodes
and 1,230 at 64, one run each. That ratio of 1.6 **misses** 1.3, but it includes start-up and all handshakes, and 128 processes
shared 32 busy cores. The two profiles have nearly the same shares, with the join at 20% and 19%, so most of the difference
is contention and not new work.

Left as they are: handshakes, which take 0.1 s per node once; commit rounds, 0.2 s; and fetches. At 0.21 ms each, fetches cost about
210 ns per flow at 240 nodes and 21 at 24, the largest remaining term. A prefetched read is a little larger than a chunk and so
takes two requests; cutting reads to one chunk would save about a quarter of them, and two-level routing nearly all.

## 1,000 nodes, on paper

The load is 62,500 flows/s per node, with one tap each. Unit costs, both ends together:

- A handshake: 0.45 ms, from the profile above (25 s for 57,600).
- A fetch, with its smaller dictionaries: 0.21 ms. That is the extra CPU of 240 nodes at 15M flows/s, divided by the extra
  fetches, so it also absorbs every other cost that grows with N.

Everything else is arithmetic on message sizes. Nothing had been run above 240; `overload.md` and `two-level-routing.md` have the later runs.

| limit | at 240 | at 1,000 | remedy |
|---|---|---|---|
| **Fetches.** A stream has about 8 chunks per slice, and every owner asks for each | 1,900 per node and slice, of 1,000 flows each | 8,000 of 240 flows each: 1.7 s beside 2.6 s of useful work, so **1.6 times** the CPU per flow | Route in two levels, through 32 groups of owners. That is 30 times fewer requests for one more hop per byte |
| **The leader's link.** Each plan carries every stream's position, and goes to every node every 2 s | about 7 KB × 240: 1 MB/s | about 30 KB × 1,000: 15 MB/s | Let followers relay |
| **The hour's version.** The leader builds and copies it after the close | up to 20M cells and 200 MB with 3,500 rules | four times that | `totals.md` |
| Commit rounds. N entries, for each of which voters copy the state | 0.2 s | 2 to 3 s on the leader's one thread, and up to 1 s per hop for the poll limit | Commit through the groups, one entry each |
| Partitions | 17 or 18 per owner | 4 or 5: the largest share is 22% above the mean | 16,384 partitions |
| Connections | 480 per node | 2,000 per node, with up to 128 MiB of read buffers, and 0.5 s of handshakes per node at the start | The same two-level routing |

Saving does not depend on N: a tap talks to three nodes. The hour's version and commit rounds should break the 10 s
report first, and fetches the CPU target, both before 1,000.
