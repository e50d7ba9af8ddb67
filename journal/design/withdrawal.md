# Withdrawing records

## Problem
An operator takes back a tap's records of any age. Within retention, the result must equal that of a cluster that never got
them. Before the floor there is no log, and the floor's checkpoint has flows that contain the withdrawn records.

## Design
A withdrawal is a rule in the Raft state: a tap, a range of intervals, and the batch count of each of its streams. No batch is
edited. Each reader derives a block's status from the rules, so records that are sent later for the same time are counted, and
a replay after a failure gives the same result. Within retention it is a [correction](corrections.md) that removes blocks.

| option before the floor | |
|---|---|
| Edit the floor's checkpoint | Not built. It has merged heads, so one tap's share cannot be subtracted. |
| Refuse | Wrong input is often found when the month is billed. |
| Mask the tap's cells of those intervals (kept) | Exact for that tap's bytes. Other links keep the labels that its halves gave them. |

A mask covers whole intervals, so it can end after the floor. Records that are sent again for such an interval are counted like
those past retention, since the mask would otherwise remove them too.

## Limits
One command covers 800 published hours. Records past retention join each other only if no pause of `correction_interval_ms`
separates them.
