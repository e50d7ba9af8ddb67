# Coverage, effective dates and alarms

## Problem

A statement took every published interval as a sample. Five days without records lowered a bill from 74.0 to 59.5 Gbit/s,
marked complete. Defects were summed per hour, in the hour of the watermark, which is `--max-delay` before the lost records.
Adding a link to a group raised a past month's bill from 74 to 119 Gbit/s. The choices below were made by reasoning, and the
rejected options were not built.

## How a loss reaches an interval

| option | verdict |
|---|---|
| a Raft command for each loss | a lossy link would write to Raft every second, and the marks would not belong to a report version |
| one entry per interval in the batch header | a month without a listener is 8,640 entries in one header |
| a time range in the header, expanded by the holder's survey | chosen |

A mark is then input like any record, so a late one makes a correction, and a withdrawal removes it. It goes into the last
slice of each interval, which is the least likely to be processed already. A wrong range could span 100 years, or 10 million
intervals, so only the 31 days at each end are marked. An interval between them is still unmeasured if it has no records.

"Has records" could not be derived from the bytes: a long record of one byte has pieces of zero bytes. The tap counters now
keep their zero entries.

## Reproducing a statement

Two numbers must keep reproducing a statement, but a link's life came from the tap registry, which has no versions. A third
number would have changed every export. Instead, each change of a tap makes a new version of the link settings, with a copy
of the inactive periods. Versions from a523f5e have none, so `--missing zero --undirected third-direction` gives their old
figures without a separate code path.

A backdated change could end at the next recorded change, or replace all later ones. With the first rule, correcting a mistyped
capacity from an earlier date would leave the mistake in force, so it replaces them.

## Alarms

Diagnostics could travel in batch headers, but a standby sends no batches, and every append would carry them. They go to the
leader's memory every 3 s. The cost is that a stopped tap's last report is lost when the leader changes.

Implausible traffic is found in the latest published versions, not in the taps' cumulative counters. Those never fall, so the
alarm could not clear after a withdrawal. It therefore appears only when the hour is published.

## What went wrong

Two changes took the same RPC method number at the same time. Both compiled, and no node started.
