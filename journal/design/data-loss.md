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

## Late records that a published hour already counts
After a restore no header survives, so a stream's totals say only that some batch had late blocks. If any batch followed the
last publication, even an empty one, the release marked the late records' interval, and their file was then refused.

| option | result |
|---|---|
| compare the position's `consumed_bytes` with the stream's bytes | steps do not read the blocks that a correction counts, and one unprocessed record defeats it |
| use the late queue (chosen) | a planned batch's block in a published hour is either counted or queued, so only the queued slices keep their marks |

A range that ends with unplanned batches keeps the wider marks: nothing says which of its batches had the late blocks.

## Lifting the marks of a restore or a release
Not done. A tap may save files A and B after a backup and send only A after the restore. The restored state then equals that
of a cluster where B never existed, so no rule can lift the mark in one case and keep it in the other. Of a lost live batch,
only byte totals and time bounds remain, which other records can match. A release of file batches whose ledger survives
might allow a proof, but a note does not record which files it stands for.
