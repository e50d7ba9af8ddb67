# Retention and full disks

## Problem
The log can be deleted only below a checkpoint, a checkpoint needs disk space, and processing needs input from the slowest
tap. On a full disk, each of these can wait for the others. The simulator's budgets did not show it: its batches and
checkpoints are tiny, and a budget, unlike a file system, lets blobs exceed it. Real processes stalled in two ways.

## Design
One floor for the whole cluster, which is the oldest checkpoint. A floor for each node would need no coordination, but a
correction needs every tap's log, so the shortest retention counts anyway. Expiry by age needs both wall time and event
time: a final watermark years ahead, or a clock step, would otherwise delete everything.

## Stall 1: the slowest tap was refused
Taps that are ahead are refused at 85% of the budget, and all taps were at 95%. With 24 unpaced taps and 100 MB, the
first request of each tap counted as that of the slowest. Together they passed 95% with input that was hours ahead, and
nothing could be processed or freed. A month of traffic stopped for good after six hours.

Raising the margin only moves the limit. The slowest tap is now also admitted when the live track has nothing left to
commit and no checkpoint to drop. The excess should be one request per tap: the same month on 200 MB peaked at 254 MB.

That bound was wrong, and showed when the taps' window grew to 48 MiB: the month used 550 MB of 300 MB. While one holder
refuses a tap, its saved watermark stands still, so the other holder took the whole window as that of the slowest tap. A
request now needs to start at the first unsaved batch, or before the awaited slice. The month then peaked at 263 MB.

## Stall 2: no room for the next checkpoint
At 62,500 flows/s per node, a node's share of a checkpoint is 0.6 to 0.85 GB with copies, and the previous one stays until
the next is complete. Two nodes at that load, each on a tmpfs, with one tap starting after the others have filled the disks:

| rule | file system | result |
|---|---|---|
| 5% and half of `reserve_bytes` are left for blobs | 3 GiB | stalls in the second checkpoint |
| count 2.25 times the last checkpoint as used | 3 GiB | stalls in the same place |
| also count 25% of the capacity, up to 4 GiB, and plan one checkpoint at a time (kept) | 4 GiB | 187M flows, exact |

The wrong guess was that the last checkpoint predicts the next. A backlog can have any load, and a new cluster has no
checkpoint at all. The last row also has a larger disk, because 3 GiB is below the six checkpoints that `status` asks for.
In real time and without a late tap, 3 GiB was enough even for the first rule: 25 minutes, at most 2.3 GiB used.

## Corrections on a full disk
A correction holds the floor while both tracks add checkpoints, up to 32 each. Under disk pressure, the live track's
checkpoints are now dropped as the correction passes them, since they would be discarded with that track. On a full disk,
all but the first and the last of both tracks are dropped.

A reclassification during a backlog on 6 GiB still came within 11 MiB of the limit for blobs, with both tracks storing a
checkpoint. Now the outgoing track takes none on a full disk, and large blobs leave room for totals. The same run, with
the correction earlier, finished on 5 GiB.

Abandoning the correction would free everything at once, but would drop a reclassification that was accepted, so only an
operator can cancel it. Since corrections are [differences](corrections.md), they store no checkpoints of their own.

## One full file system
The floor followed the fullest node, so another program that filled one disk for 20 s deleted the log on all nodes.
Following the second fullest node would leave a node that is merely smaller or busier full for good. Instead, one node
whose *capacity* has dropped is ignored for ten minutes.

The same program can fill every node's disk, as when nodes share one. A drop of the capacity now counts only after 60 s, on any
number of nodes.

## Late records larger than the disks
Batches past retention were deleted when the floor passed them, but the floor needs new input, which the full disks refused.
A correction now lists the batches that it has counted completely, and nodes delete those at once.

## Sparse backlogs
A year at 1.5 flows/s on 24 taps has a block for almost every record. A survey listed the blocks of up to 16,384 batches
at once, and a node reached 3,855 MiB. With pages of 32,768 blocks and segments of 16,384 index sections, it stayed at
960 MiB while all 7 GB were saved. The two limits were not measured separately, and the year was not processed to its end.
