# Corrections that scale

## Problem
A live tap absorbs lateness of up to 5 minutes by delaying its watermark. Later records need a correction, and an exporter with a
30-minute active timeout needs one every hour. In 0.2.0, one node joined all late keys and sent their list to every holder, each
stage restored a whole checkpoint, and a false suspicion of that node made every owner scan the log. At 15M flows/s on 240 nodes,
the correction never finished.

The target, for 1 record in 10,000 up to 30 minutes late, is +15% CPU and memory, +5 s for version 1, and four versions.

## Design
| decision | alternative, and why not |
|---|---|
| The coordinator builds one Bloom filter, at 24 bits per key, and nodes relay it along a tree | Owners commit their key lists first: one more Raft phase, and each holder still builds the set. A piece from each owner to each holder: the scan waits for the slowest owner |
| Owners join whatever passes the filter, and have no key list | An exact set costs 6 bytes per key. A false positive has the same input in both joins, so it cancels |
| The coordinator also plans the steps, and alternates between a batch's copies | Each owner read every stream's index, which is quadratic, and could get other steps than its peers, which defeats the holders' cache |
| One filter covers up to 2M keys of consecutive stages, and owners keep its flows | A filter per stage needs a checkpoint per stage |
| One owner inherits the partitions of all suspected nodes, and a suspected node stops | Dividing them started one scan per heir |
| The previous hour's late records wait for the correction before the next close | A correction after 33 minutes follows its flows to the present, so those minutes were scanned twice: 2.7 passes per hour instead of 2.2, by calculation |

## The scan
[experiments/scan_cost.rs](../experiments/scan_cost.rs): one slice of the carrier preset at 62,500 flows/s, without disk reads, with a
filter of 3 MB. Times are ns per flow, the best of seven, on a machine with a load average above 100. A full scatter took 84 to 110.

| selected keys | one loop | short loops and the live encoder (kept) | that, after a key-hash column | groups of 512 keys with a hit |
|---|---|---|---|---|
| 1 in 3,000 and the hot keys | 126 | 73 to 79 | 73 to 83 | 23%, counting a hot key once per block |
| 1 in 3,000 | 111 | 51 to 56 | 42 to 59 | 15% |
| 1 in 50,000 | 137 | 38 to 39 | 19 to 23 | 1.1% |
| 1 key | 115 | 36 to 50 | 5 to 10 | 0.04% |

**The key-hash column was rejected.** It adds 6 of 31 bytes per flow, and gains nothing at the target's density, where nearly every
block has a hit. A tenth of the late records belong to the hot keys, which are in every block at any density. Prefetching the
filter's words gained about 5 ns, which is within the noise.

## Replay or correction
Two nodes, 10,000 flows/s for 14 minutes across a close, with records up to 2 minutes late and no tap delay. One run each.

| late records | none | 1 in 10,000 | 1 in 100 | 1 in 20 |
|---|---|---|---|---|
| node CPU-seconds | 9.3 | 11.4 | 13.3 | 15.8 |

Scatter and join are 62% of the first column by a profile, so replaying the 12.5 corrected minutes would cost 5.1 s. One scan costs
1.2 s, and 5% of late records add 4.4 s. They are equal at 4.4%, so the threshold is 5%. The replay's cost is derived, not timed.

## End to end
`scripts/measure_late_records.py` on an idle 32-core EPYC, with `quick` builds and the log on tmpfs: 3 nodes, 6 taps, the carrier preset with
hot keys at 24,000 flows/s, and 100 minutes at 50 times real time. "Late" is `--late-one-in 100,10000 --lateness 2m,30m`. Whether the taps'
delay absorbed the first class at that speed was not checked. The three clusters ran at once, three times, and all runs were exact.

| | no late records | late | late, on nodes of 0.2.0 | target |
|---|---|---|---|---|
| node CPU-seconds of one hour | 125, 80, 81 | 164, 120, 119 | 170, 124, 122 | **missed**: +30, +50, +47% |
| largest node, MiB | 444, 447, 457 | 696, 664, 637 | 552, 555, 497 | **missed**: +57, +49, +39% |
| last watermark to report, s | 0.5, 0.4, 0.4 | 2.1, 2.0, 2.2 | 2.3, 2.0, 2.1 | met, at an eighth of the peak load per node |
| versions | 1 | 3 | 2 | met |
| save p99, ms | 19, 12, 12 | 19, 12, 12 | 24, 13, 13 | met |

On three nodes, the new design saves almost no CPU, and its peak memory is higher than that of 0.2.0. The cause was the allocator (see below).
The division is meant for large clusters, which these runs do not cover.

## Wrong guesses
- The scan was expected to cost 6% of live work per pass. It costs 12%: 137 ns per flow against about 1,100.
- The old scan was assumed to be much cheaper than a scatter. After the scatter had been made faster, it was the slower one.

## Second pass
### Profile
A correction's memory was not its data. Its live heap peaked 40 MiB above that of a run without late records, but it started up to 32
further disk threads, and mimalloc kept about 4 MiB for each ([node-memory.md](node-memory.md)).

Of the added CPU time at 12,000 flows/s, 57% was in the compute threads, nearly all of it the scan, 15% read and checked the log, 15% was
requests and coordination, and 12% was saving: a tap announces every batch that has a late record at once.

### Changes, each alone
| change | gain |
|---|---|
| Large blocks from one heap | Largest node with late records 351 to 239 MiB, and without 274 to 197. One run each |
| Hot keys are combined by side and without a hash map, and the filter is probed with vector arithmetic | The scan 60 to 39 ns per flow, of which the probe gives 2, and the live scatter 70 to 58. The machine was loaded, and an earlier pair gave 70 to 56 |
| A request lists its blocks once instead of for each chunk | Not measured: the local runs have one chunk per request. At 62,500 flows/s a slice has 7 chunks and late blocks in 110 segments, so about 20 ns per flow by calculation |
| A head is measured only in its own slices | Not measured. On 12 machines, three owners had finished a stage 0.9 and 11 s after the others. We suspect their rescans for hot keys |
| Node reports no longer list the late batches | About 1% of the main thread at 1,000 flows/s per tap. The list grew for the whole retention, and nothing read it |
| The queue of late blocks may have 8,192 entries | By calculation, 240 taps get three versions instead of five, and 3.4 passes per hour instead of 5 |
| Holders reserve no chunk for an owner that has committed its stage | Seed 110 of the differential test: 262 to 107 and 86 s with faults, and 68 to 16 s without. The load differed too |

The last one was a stall. An owner stops reading once its two joins agree, and holders with a small cache then waited 5 s for it in nearly
every stage. We had first suspected the low priority of the threads.

### Simultaneous runs
`--speed 25 --nodes 3 --tap-option=--batch-interval-ms=4000 -- --preset carrier --hot-key-share 0.1 --taps 6 --rate 24000 --start
2027-01-04T00:25:00Z`, with a `quick` build of `dd9bb98` and the log on tmpfs. The four cases ran at once, three times, at a load average of 70
to 100. CPU is that of 01:11 to 02:11. To save space, the first three cases kept only 6 minutes of log, and deleting it adds a little to
their CPU. All twelve runs were exact.

| | none | 1 in 100, 2 minutes | one tap, 2 minutes | also 1 in 10,000, 30 minutes |
|---|---|---|---|---|
| node CPU-seconds | 103, 99, 100 | +2, +2, +3% | 0, 0, +2% | **+34, +34, +36%** |
| largest node, MiB | 358, 376, 352 | +5, -1, 0% | +1, 0, +3% | **+18, +15, +26%** |
| last watermark to report of the first 35 minutes, s | 0.4, 0.6, 0.9 | 0.2, 0.2, 0.3 | 0.2, 0.2, 0.3 | 2.2, 2.1, 2.1 |
| closing step to report of the whole hour, s | 1.1, 2.0, 0.4 | 0.4, 0.2, 0.2 | 0.8, 0.3, 0.2 | **10.0**, 5.1, 1.7 |
| versions | 1 | 1 | 1 | 3 |
| save p99, ms | 71, 48, 50 | 79, 47, 47 | 59, 43, 43 | 82, 51, 51 |

At this speed the correction before the close has 7 s instead of 3 minutes. In the first two runs it was 5.6 and 1.5 s late, and the report
waited for it. The added memory is 57 to 93 MiB. With the nodes ordered by CPU time, none got more than 1.2 times the mean addition.

With 24 taps, batches of 10 s and 48 times real time, on an idle machine and before the single listing, the first two cases took -5 to -1% CPU
and +2 to +6% memory, and the third **+40, +53 and +51%** CPU and **+19**, +11 and **+18%** memory. A stream's slice has only 30,000 flows there,
a sixtieth of a real link's, and each costs every owner two requests.

### Alternating runs
A release build of `8c6e5f2` with the first options of the simultaneous runs, except `--speed 33` and `--seed`, under `nice -n -10`. Every case kept its whole
log, 18 GB. The runs are in their order of execution, and all were exact. Simulator seeds and CI shared the 32 Zen 5 vCPUs. The load
average was sampled every 10 s. The whole hour's delay runs from the last tap's save of the watermark 02:00:30 to the leader's `published` log line.

| seed | case | load average: mean (range) | node CPU-seconds | control's CPU-seconds | largest node, MiB | last watermark to report, s: first 35 minutes; whole hour | versions | corrections started | save p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 101 | none | 96 (34–124) | 69.3 | | 352 | 0.55; 0.27 | 1 | 0 | 32 |
| 101 | 1 in 100 | 68 (57–89) | 62.9, -9% | | 344, -2% | 0.17; 0.22 | 1 | 0 | 17 |
| 101 | one tap | 43 (35–61) | 81.6, **+18%** | | 373, +6% | 0.19; 0.39 | 1 | 1 | 19 |
| 101 | also 1 in 10,000 | 145 (66–207) | 140.1, **+102%** | | 424, **+20%** | 1.68; **5.82** | 4 | 7 | 21 |
| 102 | also 1 in 10,000 | 119 (88–134) | 128.6, **+45%** | | 436, **+18%** | 4.03; 2.72 | 2 | 5 | 36 |
| 102 | one tap | 64 (53–82) | 101.9, **+15%** | 102.5 | 368, 0% | 0.15; 0.25 | 1 | 1 | 24 |
| 102 | 1 in 100 | 49 (38–55) | 77.0, -13% | 79.1 | 356, -4% | 0.22; 0.34 | 1 | 0 | 26 |
| 102 | none | 59 (49–72) | 88.7 | 91.5 | 369 | 0.42; 0.55 | 1 | 0 | 24 |
| 103 | 1 in 100 | 114 (58–171) | 88.3, +1% | 86.7 | 357, +1% | 0.24; 0.32 | 1 | 0 | 30 |
| 103 | none | 174 (147–187) | 87.1 | 89.8 | 354 | 0.54; 0.40 | 1 | 0 | 32 |
| 103 | also 1 in 10,000 | 85 (50–134) | 116.6, **+34%** | 87.5 | 403, +14% | 1.55; 1.59 | 4 | 7 | 20 |
| 103 | one tap | 29 (16–48) | 101.6, **+17%** | 103.1 | 358, +1% | 0.18; 0.23 | 1 | 1 | 10 |

Before the measured hour, `status` showed an extra delay of 150 s for every tap with late records, and none for the others. The late tap's
only correction came at the start of the trace. That tap is one of 6, whereas the target names one of 24.

The first round showed that CPU time drifts between runs by more than the targets, and the guest has no instruction counter. From the sixth run on,
a control therefore ran at the same time: seed 1, no late records and `--engine retention_ms=15000`. The first one started 36 s after its run.
The same work took it 79 to 103 s, and its ratio to the case without late records was 1.03 both times. After dividing each run by its control,
1 in 100 costs +0.5 and **+5.1%**, the late tap +3 and +2%, and the third case **+37%**, near the simultaneous runs.

The late tap's +15 to +18% is thus probably drift. It did appear in all three rounds, however, and the two slowest controls ran beside it.
Alternating runs on an idle machine would decide that.

One trial at `--speed 32`, of the third case with seed 100 on an earlier build, was exact in three versions, with 117.3 CPU-seconds and 410 MiB.

### Why +15% is out of reach of a scan
A node takes about 450 ns per flow at 62,500 flows/s, so the budget is 68 ns. An hour needs 2.1 passes: 87 minutes before the close, 30 at the
close, and the way from a checkpoint to each. That leaves 32 ns per pass. Reading and checking 31 bytes costs about 12, hashing every
key 23, and decoding the selected records, mostly those of the hot keys, 16.

| redesign | verdict |
|---|---|
| A cheap filter on the stored address columns, before the hash | **Wrong.** A patch removes live flows by 40 bits of their hash, so the scan must also select every key that collides with a changed one. At 1.5M flows/s that is several per correction |
| One correction per hour, which pauses 30 minutes before the end and takes the last records at the close | Not built. 1.6 passes by calculation, so about +26%. The close would scan for ten times the keys, and also publish the previous hour |
| No correction before the close | Not built. The same 1.6 passes, but version 1 waits for three times the scan |
| Owners keep their frames on disk | Not built. They are two to three times the log, and writing them costs about one pass |
| A filter for each stage, which fits the cache | Not built. A filter of 3 MB costs about 7 ns per flow more than a small one, and reading a checkpoint for each stage about 19 |

Probing that filter without a prefetch, in a loop of independent loads, was slower: 47 instead of 41 ns.

## Next steps
Only skipping data helps, and that needs three changes together. Taps write hot keys into blocks of their own. Holders store the key hashes
of each row group at the live scatter. Row groups get their own checksums and names, so that they can be read alone. By calculation the close
then reads 6% of the row groups, and the pass before it half. That also addresses the delay of version 1: after a whole hour at 62,500 flows/s
per node, the close now reads 3.5 GB on each node, which no run has covered.

The queue of late blocks has one entry per tap and slice. With more than 68 steadily late taps, its limit causes further passes, and it
divides a correction into steps of one slice. One entry per tap with a list of bounds would remove both.

## An open timeout

Differential seeds 401 to 425 gave 99 of 100 cases on `8794b84`. With faults, seed 406 timed out after 180 s with a correction at 27%, while
the load average was 75 to 190 on 32 cores. The case had passed in 149 s on `f6d663c`, and eight runs at a load near 20 took 105 to 120 s. Corrections run at
niceness 15, so starvation is the likely cause. The failed run's log shows no progress figures, so a stall is not excluded. Next: log each stage's
progress, and run that seed beside busy loops.
