# Several links from one export

## Problem
A router sends all its interfaces in one export. With one link per tap and no directions, a bill summed unrelated links,
and inbound with outbound. Each link needs its own counters, watermark and saved position, and after a crash those
positions differ.

## Options
- One stream with a link id in each block (not built). It changes every format and protocol that takes a tap as a link:
  counters, watermarks, withdrawal, retirement and credentials. A link could then not move to another process.
- One decoder that feeds a builder per link (not built at first). It must resume at the oldest position and suppress output
  per link, and the slowest link's window stops all others.
- A source per link over the same files or spool (kept). The sender, the positions and the ledger are unchanged, and only
  the deletion of a segment or the move of a file waits for all links.

CPU time of the whole tap at 140,000 records/s spread over 8 interfaces, one run each, on a busy 32-core guest:

| mapping | ns per record |
|---|---|
| none | 880 |
| 8 interfaces on 1 link | 880 |
| 8 links, each with its own decoder | 3,120 |

## Ingress and egress copies
- Counting only the records metered on the mapped interface loses `out` when a router meters only on ingress.
- Counting only ingress records loses `out` when only the mapped interface has meters.
- Matching copies by flow key needs a table of all flows, and fails when two meters sample independently.
- Kept: the first metering point seen for each pair of interfaces. A seeded test places meters at random, and gets the
  totals of one copy.

## What went wrong
A file's final watermark came from the link's own records, so a link without any held back every report. It now comes from
the records of all links.
