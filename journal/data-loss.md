# Continuing after every copy is lost

**Problem.** After a restore no tap that had been running could start, and after the loss of a site the reports stalled and
then lacked bytes without a note. Both have one cause: the control state knew *how many* batches of a stream it had
counted, but the source position after them was only in the destroyed log.

| option | outcome |
|---|---|
| resume at the last known position | counts records twice |
| refuse the tap, and continue under a new name | the first release did this; it breaks every link's history |
| commit the position with every plan | a position can have 1 MiB, and plans come several times a second |
| commit it before batches enter a sum (chosen) | one small entry for each sum. Planned batches that are in no sum are released, and the tap sends them again |

## What a release keeps

The first release froze all published hours and dropped their pending corrections. Most losses do not touch those hours:
a lost batch that no published version has read changes nothing when the hour is recomputed. Hours are now frozen only if
a replay would give them less than they have, and their pending late records are then queued for an unjoined count.

Nobody knows what a lost batch held. The neighbouring batches' cumulative totals give its bytes, and their watermarks its
times. They also count late blocks and their largest lateness, so only a range that had late records marks earlier hours.
The end of a stream has no later neighbour, so it is marked from the last known watermark until the seal.

## Backup

A backup copies the control state first and the publications after it. The chain only grows, so no node needs to stop.
A restore adds 2^20 to each tap's next epoch: a tap that is still running has streams that the backup does not know, and
a reused stream name would mix two writers' batches.

## Drain

Draining one of three nodes left two voters, which survive no failure, although the drained node was still up. It now
keeps its vote unless a spare takes it or the number of voters was even.

## A released loss without a start
Seed 2162 destroyed a tap with all its nodes after the first step was planned. No header survived, so the release's note
started at 0, and such a note gives no version to an hour without records. The note of the later seal began only where
planning had arrived by then. The hour between them was closed as empty, without a mark. A release now estimates the start
as a seal and a restore do: a day before the oldest checkpoint was written.
