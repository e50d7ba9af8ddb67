# The log's index and its recovery

## Problem
Owners ask for "these batches of a stream, these slices". A node holds two streams at 4 batches a second each, and a
batch has one block for each slice that its records start in: 2 to 60, depending on the exporter's active timeout.
That is up to 41M blocks a day. The node's whole memory budget is 1.5 GiB. The figures here are computed, not measured.

## Options
| index | memory for one day (7,000 segments) | cost of a query for one slice |
|---|---|---|
| every block in memory, 80 bytes each | up to 3.3 GB | none |
| a file per segment in batch order, with a cache | the cache | decodes all 60 slices of each segment to use one |
| **a file per segment, grouped by stream and slice** | about 3 MB of summaries | reads the section table and one section |

The last needs no cache of its own, and the active segment keeps the same encoded sections in memory, so there is one
query path. The index is derived data. It is never synced, and a bad checksum only causes a scan of its segment.

## Recovery
Most logs stop at the first bad frame and call it a torn tail. That turns one flipped bit into the loss of every later
batch of the segment. Here each frame starts with the segment's own random 64-bit marker, so a scan searches for the
next marker and goes on. A fixed magic number would not do: payloads contain server names that anyone on the internet
can choose, and so could contain a well-formed frame. A test flips bytes throughout a log and requires that each
costs at most one batch.

The price is that a torn group commit can leave batch n + 1 without batch n. Neither was acknowledged, and nodes
report the batches that they hold as sets, so the hole is visible and the tap or the seal fills it.

After a failed `fdatasync`, Linux marks the pages clean, and a second call succeeds without writing them. The log never
retries: it truncates the segment to its synced length and starts a new one.
