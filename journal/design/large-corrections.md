# Corrections and publications at 240 nodes

## Problem

At 240 nodes and 15M flows/s, the correction at an hour's close took 200 s, and the next one never finished (`full-load.md`). Even
without a correction, the leader needed 12 s to sum, build and copy a version.

## Causes

A save that is hedged leaves a gap in one node's log, and a busy tap moves its second copy every five minutes. A slice with late records
spans thousands of batches, so hardly any of a correction's reads had one node with all its batches.

| cause | change |
|---|---|
| The plan named one holder for such a read. At each gap, every owner tried up to six nodes and then asked the leader | The coordinator divides every read by the inventories that it already has. An owner asks only after a failure |
| The answer was cached under two ages, so a miss asked twice, and the older list stayed | One list per stream, which a newer one replaces. It also orders the candidates |
| The coordinator itself searched after each gap, one call after another, for 16 or 32 streams at a time | It asks all holders of 128 streams at once, and builds the filter while it plans the steps |
| A step was one slice, and costs every owner a request to every holder | A filtered step grows with the owner count: four slices at 240 nodes, and no change at 24 |
| A correction read, added to and stored the whole open hour for each checkpoint, 40 to 200 MB each | It rewrites only the last addend (`totals.md`) |
| A version went to four owners at once, through one link of 65 MB/s | It goes to two standby leaders. The spare copies start after the time that one takes at 25 MB/s |
| Building a version decoded each cell seven times, at about 30 ns | See below |

Two amplifiers from `overload.md` went with these:

- **A blob whose holders are slow or have failed was sought on every member.** The reader now asks the leader, whose repair round already lists the
  additional copies. Placing repaired copies by digest would need no lookup, but loses them when the membership changes.
- **A holder without CPU reported a stalled disk.** A read now ends on its blocking thread, and a node reports no delay while one of those
  threads is runnable. Rejected on paper: a reference task in the same pool, which never runs if a hung disk holds all threads; and the
  kernel's pressure counters, which another program raises too.

## Reproduction

235 nodes with their taps on three machines of 8 cores, and five voters on one core each. They played nine minutes of 150,000 flows/s at four times
real time, with 1 record in 100 up to 2 minutes late and 1 in 1,000 up to 30. Each node was paused for 0.7 s about every 40 s, which makes taps hedge.
The owners had a tenth of a core each, so from the second correction on a busy loop left the leader's main thread a tenth too. In the first run
only, taps were patched to move their second copies every 40 s at this small load. One run each.

| | `7054b39` | named holders | and the coordinator's concurrent reads |
|---|---|---|---|
| reads that found no holder | 116,338 | 296 | 881 |
| hedges for a "stalled" disk | 1,491 | 0 | 0 |
| from a correction's start to its first stage | 31 s | 38 s | 6 to 8 s |
| first correction | 168 s | spoilt | 34 s |
| second correction, with the slow leader | no owner had finished a stage after 135 s | spoilt | 73 s |

A profiler took half of the leader's core in the middle run. In the last one the machines ran out of memory in the third correction, at
390 MB per node. All owners were restarted, and the report was exact.

The last two columns therefore had gaps, but no copies outside the eligible set. The run at full size had both (`cluster-delays.md`): six corrections finished
in 19 to 70 s each, no read failed, and all 311 lookups fell into the 22 s after six nodes were killed. Planning a stage took at most 4.8 s.

**Wrong guess:** that many small nodes alone would show the stall. Until the leader was slowed, the owners' own cores limited their requests.

## Building a version

`cargo run --profile quick --example measure_layout 60 3000` has 4.3M cells, like 15 minutes of 240 taps. Both builds ran at the same time on a busy machine.

| milliseconds | before | after |
|---|---|---|
| decode | 96, 89, 142 | 69, 70, 68 |
| encode | 223, 202, 308 | 124, 135, 118 |
| check and build | 640, 769, 853 | 391, 450, 375 |

The decoder finds the ends of a cell's four varints at once, and its iterator is inlined; that alone is the first row. A run that is already canonical is
copied, and the check sums by run. These two were not timed apart.

On the virtual machines, the first use of a page of memory costs 4 ms per MiB, and stops the whole core. A leader that has never built a
version needs about five times its size in such pages.
