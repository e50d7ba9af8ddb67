# Only age or a confirmed command deletes history

## Problem
The rules of retention were made for 3 days of local log, where giving up the floor is a cheap way out of any trouble. With an object store, the same floor holds 45 days,
of which the store has the only copy. Model testers of 0.5.0 found five ways to lose all of it without a question.

## Every path

| moves the floor | up to 0.5.0 | now, with a store |
|---|---|---|
| age | the leader's own `retention` | the longest of all members. Shorter only if all answer |
| a disk above 80% in an outage | a gap, or the floor if the gap freed under half of the batches | always a gap. The floor only while no whole hour precedes it |
| over 8,192 sealed streams | the floor, until some expire | never. The restarting taps wait |
| repair, after a loss that no report needs | the floor, at once | waits for `release-lost-data` if an uploaded checkpoint would go |
| `release-lost-data` | did not say so, and took unread sums for lost | reads the store first, and names the time |
| `release-lost-data --objects` | named the time | the same, also for a store that is gone |
| a leader without `[object_store]` | forgot all uploads if nothing was evicted | only if no member has the table |

All of them end in `advance_floor`, which asks `may_advance_floor` with their cause. That check is in the state machine, so it also holds against a future mistake in the scheduler.
It has the event-time half of the age, because the state machine has no clock.

| deletes objects | condition |
|---|---|
| log and checkpoints of the own prefix | the committed floor has passed them |
| the same under a related prefix | also older than the committed retention, and no other related cluster has written for 30 minutes |
| backups and their blobs | 20 newer ones exist |

A rehearsal that is set up with a short `retention` could delete the objects of an original that is stopped. Keeping the original's value for ever was the first fix, but an
operator could then never shorten retention after a real restore, which a test requires. So the inherited value applies until a leader has been configured with it.
A rehearsal that starts with the original's value and then shortens it, beside an original that has been silent for 30 minutes, still deletes: that is the same input as a real restore.

## Sealed streams
| option | outcome |
|---|---|
| merge a tap's sealed streams | The real fix, not built: a batch's name has its stream, in the log, the store, the positions and the proofs |
| refuse new streams at the limit | A repaired tap could not save for up to 45 days |
| a fixed distance between starts | No bound: 100 links and one hour give 108,000 streams |
| **a wait before the start that doubles every 512 streams** | Kept. A tap that crashes during the wait adds nothing. The wait reaches 45 days at 2.2 times the limit |

The wait is about `links / 512` of the time for which the tap has crashed beyond the limit. A link with less than its share of the streams does not wait, nor does one whose
last run covered the wait. A live tap spools meanwhile. Without a store, the floor still advances, as it does for a full disk.

## A wrong `url` or an emptied store
Both look like a missing marker. The other members tell them apart: the leader writes the marker again only if all of them lack it, and nothing is evicted.

## Reports behind a withdrawal
`WithdrawalsFrom` now applies the end of each pending range, from the first unpublished hour on, and the range keeps its start. That equals two withdrawals, of which the later time
comes first. The order of moves within a slice stays, because every pending entry is applied for that slice. The division happens only once the hour has closed and the range starts in evicted
time or over 6 hours back, so other commands still give one publication.

## Gaps beside waiting work
A gap starts after the time that a pending command changes, and the nodes keep that time's batches. Marking the time instead would free more, but turns a wait into a lasting error. So only a reclassification gives way, and only on a disk that refuses batches.
A batch that stays for its late records loses its blocks of the gap and its source position. Without the latter, 716 batches of 100 ms still filled a disk of 2 MB in the fifth of six hours.

## The simulator's check
`RetentionCheck` compares each control state with the one before it. Time before an uploaded checkpoint may leave retention only at the longest configured age, up to a confirmed release, or
within two hours of the local floor while a disk is small and uploads are outstanding. It calls no function that decides retention. One or two nodes of most seeds with a store restart with a `retention` of 1 ms.
CR8 is planted as it was. CR1 is planted with a limit of one stream per tap, since no seed has 8,192, and also needs the guard in `may_advance_floor` removed.
