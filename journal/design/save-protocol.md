# Save protocol

## Problem

A batch is saved once two nodes have synced it. Saving must continue within 500 ms when a node is killed, paused or cut
off, and the node may be the Raft leader. No source record may be lost or saved twice, although a tap or a node can
restart with an empty disk, or with an old one that looks healthy.

## Design

- **Send.** A stream has three *eligible* nodes. The tap sends to the first two. It turns to the third at once after an
  error, and after 150 ms without a response (later for a large request: `backlog.md`).
  Each request also carries the saved prefix, and owners read only that.
- **Seal.** A starting tap fences its previous stream, reads the tails from the eligible nodes, copies batches that
  have one holder, and commits the length with the source position. The tap's own disk holds no protocol state.
- **Replace.** A failed or draining node is replaced in the eligible set in the background.

## Measured options

One tap sends 984,429 generated records at 140,000 records/s to four nodes on one 32-core machine, with TLS. Other
builds kept the load average between 80 and 160, so the latencies are pessimistic. Runs alternate, three of each.

Worst save latency, from the scheduled send, when the first node (the Raft leader and first copy) fails after 3 s:

| fault | option | worst latency |
|---|---|---|
| none | hedging | 48, 21, 30 ms |
| SIGKILL | hedging | 30, 26, 13 ms |
| SIGSTOP | **hedging after 150 ms** | 158, 161, 168 ms |
| SIGSTOP | failover at the 5 s request timeout (`HEDGE_DELAY` set to 60 s) | 5, 5, 5 s |

Batch size (`--batch-interval-ms`). No slice became ready in these runs, so the nodes' CPU is that of saving, plus
their start and heartbeats. Disk is the size of all four data directories.

| interval | records per batch | tap CPU (s) | node CPU (s) | disk | worst latency (ms) |
|---|---|---|---|---|---|
| 5 ms | 700 | 0.36, 0.34, 0.36 | 0.93, 0.81, 0.99 | 39.5 MiB | 21, 43, 33 |
| 25 ms | 3,500 | 0.18, 0.25, 0.21 | 0.32, 0.37, 0.32 | 33.2 MiB | 12, 22, 29 |
| 100 ms | 14,000 | 0.14, 0.16, 0.17 | 0.15, 0.19, 0.20 | 28.4 MiB | 13, 36, 25 |
| **250 ms** | 35,000 | 0.13, 0.11, 0.11 | 0.15, 0.13, 0.12 | 25.9 MiB | 48, 21, 30 |

250 ms costs a fifth of the CPU and two thirds of the disk of 5 ms. The time to save a batch does not depend measurably
on its size here. The price is not in that column: a record first waits up to one interval for its batch to fill.

## Options rejected by counter-example

These were not built.

**A fence on each node's disk.** A node that returns with an old disk has forgotten it, and acknowledges the old
writer again. The fence is therefore a Raft entry, and a node acknowledges nothing until it has caught up with Raft.
This costs one entry per tap restart, and removes a file format.

**"Fence all eligible nodes but one", the original plan.** Batch n is saved on A and B. A returns with an old disk, and
B is down. A and C both say that they lack n, so the seal drops a saved batch. A node cannot tell that its disk is old,
but it can tell that it has restarted. So only an *authoritative* answer proves absence: that of a process that has run since the stream was
opened, or whose incarnation number the tap has named in a request. Before the tap does so, it discards that node's
earlier acknowledgements. For every pair of eligible nodes, the seal needs one authoritative answer or both answers. The cost: after
a restart of the whole cluster with one node missing, a crashed tap waits until that node returns or is removed.

**A new stream whenever the eligible set changes.** Seal and open are two Raft entries, during which nothing can be
saved, and a failed leader makes them take seconds. The set changes in place instead. A node is committed before the
tap uses it, and the tap stops counting a node before it proposes the removal, together with its saved prefix.

**Several requests in flight per node.** Handlers run concurrently, so a node would have to reorder them to acknowledge
only contiguous batches. One request per node, with all batches that the node lacks, needs no reordering and groups
writes when the disk is slow. A batch can wait for one extra round trip, which at 250 ms intervals is rare.

**Always three copies.** This needs no hedging delay, and costs 50% more network and disk at all times.
