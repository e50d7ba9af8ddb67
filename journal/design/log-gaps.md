# Gaps in the retained log

## Problem
While the store is down, nodes keep everything. Once a disk is full they must delete log that was never uploaded, or stop saving. The floor then passed that
time, and 45 days that the store already had left retention because of a few hours.

## Options
| option | outcome |
|---|---|
| Stop saving | A failed store would lose datagrams |
| A second floor for the time before the gap | Each outage adds one, and about 50 uses of the floor would each have to choose |
| Join through the gap without its batches | Both sides of a correction get a wrong state. Their difference can make a cell negative, which blocks the hour |
| **The gap is frozen time, and a correction ends before it** | Kept. The floor stays. Late records and withdrawals in a gap take the paths of the hours that a release of lost data has frozen |

A gap starts with an hour, because a late join moves bytes only within its hour. A correction reads up to the lookahead of the hour before, so its totals have nothing
of the gap. The patch at that point is dropped, with a note if it had flows. The gap is a field of the checkpoint that ends it, so no correction of later time can start before it.
Its batches join those that readers skip. No replay or recovery starts before a gap.

A batch of the outage can have late records of earlier time, which a correction has counted. Nodes keep such batches until the store is back. Starting the gap at the oldest
of those records was the first idea, but one late file would then cost weeks. Up to 0.5.0, the floor advanced instead if they were over half of the batches. Now the nodes delete only the gap's blocks of them (stored-history.md).

## Withdrawals behind a waiting one
One correction applied all pending withdrawals, so one of evicted time delayed the report of an open hour with another. A second correction now takes those from a time on that no earlier
pending one overlaps. Without that condition, a move could be applied before the one that gave it its records.
