# Preparing a version before its hour closes

**Problem.** At 100 links and 6M flows/s the leader built an hour of 106 MB in 4.4 s and copied it in 5.5 s, all after the last watermark and on one
thread. The target is a report within 2 s. A version's sections are canonical, and its header has their digests ([parts](publication-parts.md)).

## Options

| Option | For | Against |
|---|---|---|
| A part for each interval, stored when it ends | The work is spread over the hour | Twelve lists of classes and rankings of networks. A reader decodes every run whose list differs from the last |
| Equal byte ranges of the canonical table | No sum when reading | One late join, or one new class, changes them. Needs a new format |
| Build a provisional version, and treat it as the predecessor | Hardly any new code | The close still builds the whole hour: 6 s with networks |
| **One part of 11 intervals, whose rollups stay in memory** | The close decodes only the last interval. Any later change is just a larger difference | The leader holds the hour for its last 5 minutes |
| Also store the previews, 3 s before the watermark | Leaves almost nothing to copy | A third part, and a second build in the busiest seconds. Not built |
| The column encoding of parts | 40% fewer bytes | 40 ns per cell at the close, about what it would save in copying, and readers could no longer skip runs. Not built |

## Design

The prepared unit is a prefix of the hour's stored sums, which later spans and corrections only add to. If the closing sums do not start with those
blobs, or an attempt fails, the hour is built whole. So elections, replays and losses need no code of their own. A mask merges the prepared
intervals back into the totals. The stored part is only an offer to `encode_addend`, which checks the sum against the section byte by byte.

- **Tables.** Each keeps its number of cells by class, so a sum knows which classes remain without decoding the unchanged runs.
- **Checks.** The tap counters, capacities and interface counters use the runs' sums. Only a run with a negative addend is looked at cell by cell.
- **Networks.** The 352 largest keep their cells by interval, and all keep theirs by link. If another reaches the first 256, all cells are indexed again.
  `source_digest` still hashes all cells, beside the indexing, because a linear checksum would change every version's digest.
- **Packs** have the purpose *open hour*, so they outlast marks and corrections that are published meanwhile. They are garbage once the hour is published.
- **A new leader** keeps the stored parts of the sums. It used to decode, encode and store the whole hour again in its first span.

400 random hours, each also read back and corrected, have the same digests as with the previous code. The simulator's hours are too small to be
prepared. In a build without the size thresholds, and without the exception for a backlog, 360 seeds prepared 382 hours and kept every promise.

## Measurements

`faults/sizes/measure_close.py`, in the `quick` profile against the release build of 0.5.0, alternately: 100 links, 3,500 applications, three nodes with two
cores each, files in memory, and a load average of 90 to 250 on 32 cores. Every total was exact. Seconds from the last watermark to the report:

| | 0.5.0 | now | copied at the close | leader's peak |
|---|---|---|---|---|
| No networks, 8.4M cells | 2.43, 2.68, 6.98 | 0.72, 0.85, 0.85 | 88 MiB, now 15 | 570 MiB, now 630 |
| 5,000 networks, 34M further cells | 7.92, 8.49 | 1.34, 1.35, 1.62 | 96 MiB, now 18 | 1,220 MiB, now 950 |

The preparation takes 2 to 5 s at the priority of joins, and its copies 5.3 s. Copies over loopback cost little. At the 19 MB/s that the cluster of
50 machines reached, the rest of an hour would take about 0.9 s instead of 5.5, so the report would follow by 2 to 2.5 s there. That is an estimate.

**Cost.** A read of a table with an early part copies and hashes it once more: one link's applications by interval took 1.0 s instead of 0.7 s.
Queries that a rollup answers are unchanged. Readers have since lost one copy of each table, which was not timed.

## What stands in the way

Half of what the close copies is the rollup by link and application, of which the last interval changes every cell. Only the previews could move that ahead.
A leader that is elected at the close builds and copies the whole hour.
