# Costs that grew with the retained history

## Problem

Short runs showed none of these. A study of 0.4.0 found the first two, and reading the code for their kind found the others.

| cost | before | now |
|---|---|---|
| the control state lists every part of 32 checkpoints | 13.6 MB at 240 nodes, so commands were refused | manifests |
| the log's catalog scans all segments, and expiry does so once per deleted segment | 415 s at 182,000 segments, and appends stalled for 2.7 s | an index by sequence |
| patches of checkpoints, and the results of a correction's stages | up to a checkpoint's parts for each | manifests |
| the size of all blobs is summed for each append | linear in the blobs | a counter |
| a stage of a correction pages through the slice index up to the present | about 3,600 requests per stream for 45 days (calculated) | a page passes the segments of other times |
| each rotation of a tap's second copy adds a range to the inventories | 13,000 ranges per tap after 45 days, in every poll (calculated) | the period doubles with the local retention, so about 1,000 remain |

## Manifests

The hard part is deletion and repair: a node must know which of its blobs are retained. The rejected options were argued, not built.

| option | result |
|---|---|
| Store the checkpoint's time with each blob | A new file format, tags for repaired copies and for equal content in two checkpoints, and a conversion that a node misses while it is down |
| One manifest per owner, on the holders of its parts | A hedge moves single parts, and 240 references per checkpoint are still 14 MB for 45 days |
| **One manifest per checkpoint, which every node copies and indexes** | 40 bytes of memory per part, 15 MB for 240 nodes with 49 parts each. Raft had sent every node the same bytes before |

Repair tests each part's two holders against a per-round table, and applies its full logic only to the parts that fail or that a node
reports as missing. A lost part makes its manifests count as lost, so the state machine's loss handling is unchanged. The price: a
release of lost data that starts at an old checkpoint gives up all of its live flows, not only the lost parts.

Live flows and patches have separate manifests. The first is large and never changes, so an object store uploads it once. An uploaded
checkpoint is *evicted* instead of dropped, and then keeps only its times and references in the state. `growth_tests.rs` runs 240 nodes,
240 taps and 49 parts per owner for 47 days: 1,081 checkpoints take 963,272 bytes.

A fault run showed a cost that we had not expected. On a hung disk every abandoned blob write keeps an I/O thread, manifests add writes,
and one `report` hung for 45 s. We did not prove the link, but blobs now take at most half of those threads.

## The log

The index has an entry for each 256 sequences of a stream and each segment with one of them. An expiry releases the locks after every
512 segments. `cargo run -p splitpath-log --example measure_history -- DIR 182000`, on tmpfs, test profile, a busy machine:

| | run 1 | run 2 |
|---|---|---|
| expiry of 7,583 segments | 211 ms | 204 ms |
| worst of the 8 or 9 appends meanwhile | 21 ms | 27 ms |
| opening the log | 5.8 s | 5.6 s |

## 240 processes

[measure_scale.py](../experiments/scale/README.md) sent 45 days of sparse traffic from two taps to 240 nodes on four cores, once. With about
a dozen checkpoints of one part per owner, the state had 38 kB. `status` took 0.95 to 0.99 s and `rules activate` 0.11 s. An idle node
took 1.1 ms/s, and the leader 26. With a checkpoint every 6 hours, the run reached its memory limit of 11.5 GB after 27 days, at 48 MB
per process. The likely cause is that each blob's second holder is random, and its connection is never closed.

## What still grows

- Opening the log reads one index file per segment.
- Each hedged save leaves a range in the inventories until it expires. Incremental inventories would remove that.
- Without an object store only 32 checkpoints are kept, so with 45 days a correction can first read 35 hours of log.
- The archive lists its directory for each publication and each `status`, and grows by about two files an hour.
- A running correction keeps about 130 bytes per stage in the state, and every node indexes its manifests.
