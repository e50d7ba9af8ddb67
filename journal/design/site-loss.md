# The report after the loss of a site

## Problem

At 6M flows/s, the report followed the loss of the leader's site by 99 s ([whole-hour-of-0.5.0](../measurements/whole-hour-of-0.5.0.md)). The target is 20 s, and the aim 10.
Two runs of 12 minutes reproduced it ([site-loss](../measurements/site-loss.md), which has all tables):

- **A**, the site is killed at the close: 34.8 s.
- **B**, it is killed two minutes earlier, and returns at the close, where late records need a correction: 88.8 s, with the same stage of 35 s on all owners.

The product's cores were 55 to 63% idle in both. After the changes **A took 17.1 s, and B 22.4 and 44.5 s**, so B misses the target.

## The waits

A run takes 25 core-hours, so the changes were measured in two groups, and not one by one. The last column compares the phases that a change acts on.

| wait | cause | change | before; after |
|---|---|---|---|
| B: a stage took 35 s on all owners | **No timeout.** Every owner needs every holder, so all end with the slowest one. That had lost half its time to the hypervisor, and also served the replays of 24 owners, whose chunks were not shared | The assignment is frozen around the close, and replays are shared (below) | The same six slices: 35.1; 5.9 s |
| B: the returning site took its partitions at the close | Registration moved them at once. Survivors gained some too, and lost their previews and prefetched input | From 5 minutes before the close until the report, only orphaned partitions move | Last commit of the closing span: 79; 10 s |
| B: a third stage, whose span had to be summed first | The live track went on, and the correction must catch up with it | A filtered correction of the last 15 minutes pauses the live track if a report waits for it | Not isolated: the correction ended before the next step |
| FS3: a stage of 22 s on one owner | Below 257 differing keys, one node takes the stage. It must load what all owners have in memory | Such a correction stays distributed | Stages of one node took 4 to 12 s in B; the distributed last one 1.3 s. A first stage is still undivided |
| Each replayed fetch took 7 to 12 s | Chunks were reserved only once all survivors had committed their own partitions. Otherwise, or after one timeout, each owner made the holders read their logs again | The control state lists the moved partitions, and holders reserve replayed chunks for those. They remember whom a chunk has served, because an owner can learn of the move first | A: two fetches 7.9 + 9.9; 4.6 + 4.7 s |
| A: the second fetch began only after the owner's checkpoint | Those took 8 to 16 s, so owners were further apart than the timeout of 5 s | It follows the first fetch at once | In the row above |
| A: checkpoints loaded slowly | Eight commands marked eight nodes, and each divided its partitions among all others. Four reads at a time; one thread decompressed and restored | One command for the refusals of 50 ms; eight reads; decompression beside the restore | Median 10.8; 10.4 s. **No gain without the next row** |
| A: only one site was slow, also its healthy machines | Bulk connections within a site had a send buffer of 128 KiB. A starved machine's round trip is tens of milliseconds, which leaves a few MB/s. The other site read from it without that limit | No limit once a node's saves or transfers go to another site | Checkpoint, median and slowest: 10.4, 18.3; 7.2, 9.5 s |
| B: every live fetch took 4 to 7 s after the election | The new leader's pacing knew only the late batches of the saved slices, and never found enough to prefetch | It uses the catalog's size | 4.2 to 5.7; 0.8 to 1.6 s |
| Owners asked the leader for 12 streams' holders in turn, for up to 3 s | One request at a time, which 240 owners need | About 256 at a time in the cluster | Not isolated |
| Repair, checkpoints and prefetch resumed after 8 s | A fixed timeout | 8 s plus the replay at 32 MiB/s, up to 30 s | Not isolated |

The send buffer was inferred from which owners were slow. No run recorded the connections' round trips, and the machines differed between runs.

The longer timeout would have lengthened a circular wait that no run showed: an upload gives way to the report, and its owner waits for it to store another checkpoint.
Gained partitions of the same checkpoint now queue behind the upload, and an upload does not wait if its owner has another checkpoint to store.

[K41](../bugs/cluster/k41-chunk-reservations.md) is the same timeout of 5 s with other causes.

## Options that were not built

| option | why not |
|---|---|
| A second owner for each partition around the close | It is the only way to under 10 s. But an owner has 1.3 GB of flows and 0.7 GB of input in a pool of 3 GiB, so both copies would spill |
| Put a checkpoint's second copy on the node that would inherit it | That node depends on which nodes fail. A single failure would then read from two nodes instead of all |
| Holders derive the moved partitions from the states that they see | A node that has just returned has seen none, and holds the log that its zone replays |
| Mark a returning node as flapping until the report | It would not stop moves by new weights or new nodes |
| Holders read only an owner's part of a block | A block has one checksum |
| Repeat the correction during the hour's last minutes | The last one still starts at a checkpoint: 7 slices instead of 10 in B, by calculation |

## Costs

- Saves at three sites: in A, p99 was 106 ms instead of 98 in steady state, and 260 instead of 130 during the takeover. The send buffer is the likely cause. B, on quieter machines, had 86 ms with it.
- A node that returns near the close is without partitions for up to 7 minutes of event time, and second copies are restored up to 22 s later.
- The control state has one more set of partitions.

## What stands in the way

- **A:** 2.4 s of election and marking, 9.8 s until the slowest owner has its checkpoint, 2.0 s for its joins, and 2.7 s for the leader. The cores are still about half idle.
  Each fetch takes 4.6 s, because all owners advance at the pace of the slowest holder. Most records then have no second copy to read instead.
- **B, 44.5 s:** two corrections followed each other, and each began with a stage of under 257 keys on one owner, for 26.5 and 12.4 s. Only a stage that follows a distributed one is
  distributed now. Next: distribute every stage of an open hour's late records near the close, and let a running correction take the records that arrive meanwhile.
  One owner probably spends the time on its search for a gap, which scans the log several times in turn. That was not traced.
- **B, 22.4 s:** a correction scans the log from the checkpoint before its first late record, at about a second per slice. Planning its first scan takes 3.6 s, which was not traced.
- Holders still log stale reservations. After a failed read, owners can choose different holders, and then continue with different chunks.
