# One tap with many links

## Problem

A link group decoded the spool once, but passed every run and every message to every link. With 100 links of one router, a record took 5,300 ns in the tap, against 640 with 4 (LM7).
After a restart, each link decoded the whole backlog for itself (LM8). [experiments/link-groups](../experiments/link-groups) has the benchmark: 1M records/s in datagrams of 24, from four
domains, each record on a random link and one of four other interfaces.

## Decisions

**Records are divided once** (`link/divider.rs`). A hash table gives the one or two links of each path through the router. The row is stored in two cache lines, and its index is listed for those links.
The link with the tap's name still gets whole runs, because it counts the bytes of every interface.

**Messages are joined before they are delivered** (`live/message_chain.rs`). The consecutive messages of one stream and export second, with equal assumptions, become one range, as those of a
[run](message-runs.md) do. Each link then gets all its rows of that chain in runs of up to 128, and one end of a message. So the cost for each link is paid per chain, also for NetFlow v9 and while a gap is open.

**The order changes only between domains, by at most one export second.** A restarted link replays in the order of arrival, and must count the same meters. So a message is delivered at once if it has the
first row of a metered path and address family, or a metered reverse half.

**The traffic of the other links' rows is summed once.** A link adds that sum, and subtracts the share of its own rows. For that, the sums by interval no longer depend on the runs: a record across one
boundary counts whole on both sides, where formerly its whole run did.

**The members' snapshots are one file** (`live/spool_snapshots.rs`). It and the file of the shared state are never rewritten, and an empty file deletes one entry.
The first version rewrote them, which [was wrong](../bugs/live-input/shared-group-snapshot.md).

**Links join the group in a backlog** of over 5 MB, also in an earlier run (`live/catch_up.rs`). A link's own read ends at the group's offset. The group waits, for up to 5 s at a time, for the links that have not
begun, that are reading behind it, or that are still emptying their queues. A link that has not read for a second does not hold it back.

With over 16 links, a delivery has 24 MiB instead of 12, which halves the number of batches.

## Each step

The tap's ns per record with 100 links, on two cores of a machine with a load average of 80 to 150. These are single runs of `quick` builds, so differences under 15% mean nothing.

| build | ns | result |
|---|---|---|
| 0.5.0, at 150,000 records/s | 5,286 | behind |
| rejected: a part in columns for each link, emptied at each message, and skipped ranges joined later | not comparable | 31 s behind after 31 s |
| chains and the row store | not comparable | 27 s behind, with 0.5 cores. It waited for the disk |
| also the member file, with the spool in memory | 1,237 | current and exact |
| also prefetches in the loop, reused runs, and a poll timer for each link | 1,105 | current |
| also larger deliveries, and no scan of all mappings or links for each message and save | 1,025 | current |
| the last build with 4 links; 0.5.0 with 4 links | 519; 645 | current |

## What failed

- **Emptying the parts at each message.** One lost datagram opens a gap for 2 s, in which messages are decoded singly. A link then got one row at a time, with all its state out of the cache.
- **Prefetching a run's 128 rows at once.** The loads still took 10% of the tap's time. With a distance of 10 rows they take 3%.
- **Wrong guess:** that selection was the whole cost. Each snapshot also copied each link's 786 KB of samples, which are not even stored, and synced a file for each link.

## The receiver

`DrainPace` took a late wake-up for a burst, and then kept the shortest pause for a minute. It now uses the time in which the socket has filled, and remembers the pause that this needs.
The first version counted all time before a wait for input as idle, although a drain of exactly 512 datagrams is followed by such a wait. That doubled the receiver's cost in five of the six runs below.
It now counts only the wait itself, and never chooses a shorter pause than 0.5.0 would. That correction was not timed.

**Undone:** a guard, and so a pause of 80 ms instead of 20, from 250 datagrams a second instead of 2,000. It saved 3 to 5% of the taps' time at 4,000 flows/s each, and nothing at 30,000.
With a buffer of 8 MiB, the first burst after a quiet minute could then have 45,000 datagrams a second instead of 180,000.

## Result

`quick` builds of def0d0bb and 1e6785d4 ran alternately on an idle machine, with new seeds. The tap had two cores, and got 1M records/s. Figures are ns per record from the 30th to the 41st second.

| | before | after | of which the receiver: before; after |
|---|---|---|---|
| 100 links | 36 to 38 s behind | 602, 734, 635; current, exact and unmarked | 125, 176, 132; 61, 137, 123 |
| 4 links | 385, 466, 409 | 451, 464, 434 | 57, 65, 58; 131, 132, 125 |
| 4 links, without the receiver | 328, 401, 351 | 320, 332, 309 | |

The ratio of the medians is 1.41. With the receiver at 60 in both it would be **1.58, above the target of 1.5**. `lm_tap_restart.py` is current 15 s after the restart, in one run.

Taps with one link gain little. Side by side, with 5,000 stated networks for 30 s, six at 30,000 flows/s took 6.00, 5.57 and 5.63 CPU-seconds before, and 5.73, 5.59 and 5.60 after.
Their profile is that of [intake-cost.md](intake-cost.md): the kernel's receive path takes a quarter, and no other part of the intake or of saving stands out.

## What stands in the way

The profile is flat, and most of it is cache misses. A record is stored, gathered, selected, queued and staged, and with 100 links each of those touches other memory.
Each link also has its own batches, with about 0.4 ms for each in the tap, and its own sample of equal records, which takes 7% in the first half minute.
A batch or a request that carries several links would remove the first of those, but changes the protocol.
