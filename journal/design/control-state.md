# A small control state

## Problem
The whole state travelled in one 16 MiB header. Each part had its own limit or none, and nothing bounded the sum. It overflowed
after 3.5 hours of five-minute files on 24 links, after about 100 restarts of a tap with 24 links, or after 474 declared outages.
`status` and taps then failed, and a restarted node could not fetch the state.

## Content outside the state
| option | result |
|---|---|
| Blobs in the storage layer | Two copies, deleted with the log, and missing from backups. Wrong for bills. |
| Documents inside the report publications | Copies, repair and backups come for free. But a series of link edits would make the publisher lose its compare-and-swap again and again, and publication numbers would count edits. |
| The proposer stores a document, then commits its digest | Every writer needs a node, a retry protocol and a second path for cluster version 2. The first rules and an upgraded state need a third. |
| **A command writes the document into the state, and the leader moves it to a second chain of publications** | Chosen. Writes stay atomic Raft commands. Bootstrap, upgrade and ordinary writes are one path, and a failure of the archive only delays the move. |

The price is that a 4 MiB rule text still passes through Raft once. A version of the link settings is stored as its difference
from the previous one. Otherwise each edit would send and store all outages of ten years.

## Streams
Dropping the source positions of sealed streams fixes the reported cases, but not their kind: five-minute files on 240 links are
207,000 streams in three days. Each is in the state, in up to 32 checkpoints' positions, in every plan and in the nodes' reports.

| option | result |
|---|---|
| A compact encoding | About 10 bytes per stream are possible, but every loop over the streams and each copy of the state would remain. |
| Reopen a sealed stream | Unsafe: a node with an older state deletes the batches beyond the seal. |
| **Pause the stream, and let the next command continue it** | Chosen. To the nodes it is an open stream with an idle writer. |

Only the writer can pause, since only it knows that nothing was sent beyond the saved prefix. Each new writer's eligible sets are
numbered from the next multiple of 2^32, so that a delayed change of its predecessor cannot replace them. A restore seals paused
streams. Crashes still leave streams, so above 8,192 the retention floor advances early.

## The budget
The leader checks it before it proposes. In the state machine it would have changed the effect of commands during a rolling upgrade.
Concurrent commands can exceed it by their own sizes, which is harmless because snapshots travel in pages.

Removed nodes and revoked credentials stay in the state. They are checked on every connection, and forgetting one would let it in again.

## Measurements
Ten years for 240 links and 240 nodes, with positions of 1 KiB and one checkpoint a day (`state/growth_tests.rs`):

| | first month | last month |
|---|---|---|
| largest state, bytes | 781,424 | 801,348 |
| mean command, bytes | 324 | 325 |

## What went wrong
- A paused stream has no zones, so `status` claimed that its tap saves in one zone. The simulator found it in 6 of 24 seeds.
- The first rules stayed in the state until the second command, because the cluster version was set after the first one was
  applied. The simulator's new size check found it.
- The simulator's states have 4 to 20 KiB, and no leak of steps or positions would reach a safe limit in 30 s. Its first rules are
  therefore padded beyond the scaled budget.
