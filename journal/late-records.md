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
[experiments/scan_cost.rs](experiments/scan_cost.rs): one slice of the carrier preset at 62,500 flows/s, without disk reads, with a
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

On three nodes, the new design saves almost no CPU, and its peak memory is higher than that of 0.2.0. The cause of that was not profiled.
The division is meant for large clusters, which these runs do not cover.

## Wrong guesses
- The scan was expected to cost 6% of live work per pass. It costs 12%: 137 ns per flow against about 1,100.
- The old scan was assumed to be much cheaper than a scatter. After the scatter had been made faster, it was the slower one.

## Next steps
Of those 137 ns, about 28 extract and hash keys, 26 unpack columns and names, 21 encode and combine the hot keys, 14 read and check
the log, and 12 wake threads. Two passes leave 80 ns each, so tuning is not enough. The holder would have to store, at the live
scatter, the hot keys' combined records and the hashes of each row group, and read single row groups with their own checksums.

The queue of late blocks has one entry per tap and slice, and 4,096 entries start a correction. With more than 34 steadily late taps,
that causes further passes: about seven corrections per hour for 240. One entry per tap with a list of bounds would remove them.
