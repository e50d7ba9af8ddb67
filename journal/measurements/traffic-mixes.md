# The cost of unusual traffic

## Problem

No realistic mix may cost more than twice as much per flow as the usual one.

## Result

`scripts/measure_mixes.py` at "join: add to cells without overflow checks ...", `quick` profile, on an 8-vCPU AMD EPYC
guest. Each mix has 20M flows, 24 taps and 4 nodes. CPU is user and system time of all processes, without the generator.
Every report equalled the ground truth.

| mix | ns per flow, each run | median ratio | ns in nodes | records per flow | stored bytes | node MiB |
|---|---|---|---|---|---|---|
| default | 953, 1006, 1019 | 1.00 | 666 | 1.75 | 23.7 | 268 |
| 5,000 rules, a fifth of name rules as patterns | 1492, 1466, 1395 | 1.46 | 1021 | 1.75 | 26.2 | 414 |
| 90% one-way flows | 626, 600, 610 | 0.61 | 414 | 1.12 | 15.9 | 207 |
| names that never repeat | 1181, 1103, 1183 | 1.17 | 769 | 1.75 | 31.7 | 268 |
| 90% port reuse | 911, 947, 958 | 0.94 | 663 | 1.66 | 22.1 | 257 |
| 4 keys with a fifth of all records | 1106, 1273, 1339 | 1.27 | 906 | 2.19 | 26.7 | 488 |
| 90% split | 1145, 1235, 1207 | 1.20 | 838 | 1.75 | 30.4 | 324 |
| 30-minute export timeout | 1283, 1205, 1197 | 1.20 | 845 | 1.65 | 25.4 | 325 |
| **3 days at 77 flows/s** | 5802, 5753, 5483 | **5.72** | 4315 | 1.85 | 40.8 | 836 |

## Sparse traces miss the target

The cost follows the number of flows that one tap has in one slice. One run each, apart from the rows from above:

| trace | flows per tap and slice | ns per flow | ratio |
|---|---|---|---|
| 33,000 flows/s | 41,000 | 1,006 | 1.0 |
| 3,300 flows/s | 4,100 | 1,220 | 1.2 |
| 770 flows/s | 960 | 1,890 | 1.9 |
| 77 flows/s | 96 | 5,750 | 5.7 |
| 30 days at up to 1 flow/s, 4 taps | 4 | 21,800 | 22 |

So the target holds down to about 30 flows per second and tap. Below that the absolute cost is small: the month takes
34 CPU-seconds. The profile at 77 flows/s is flat, with two causes:

- Each tap and slice has its own block, dictionaries, index row and one frame per owner. Names and attributes hardly
  repeat within them. The taps alone take 1,400 ns per flow.
- The output is no longer small. Totals have a cell for each interval, link and application, and each cell passes
  through several hash tables and encodings on its way into a version.

Two changes cut the nodes' time for 36 hours of that trace from 51.4 and 51.8 s to 43.7 and 44.1 s, together with the
general work in `join-speed.md`:

| change | nodes, alone |
|---|---|
| Up to 48 KiB of entries are sorted in place, instead of in 64 buckets with 128 allocations | 44.1 to 38.7 s, with smaller totals tables, in runs on a loaded machine |
| The slices of one interval that arrive together are joined as one | 16.8, 22.0, 22.1 to 15.5, 20.1, 19.8 s for 24 hours, side by side |

Two later changes, on 12 hours of that trace, three alternating runs each on a loaded machine:

| change | before | after |
|---|---|---|
| Cells stay encoded (`totals.md`): node CPU | 9.6, 9.9, 10.1 s | 7.0, 7.8, 7.0 s |
| Name dictionaries are compressed from 512 bytes instead of 2,048: stored bytes per flow | 40.7 | **37.3** |

That is about 3,050 ns per flow against 840 for the default mix, so the ratio of **3.6 still misses** 2. The ratio is too high by
about 0.2, because the benchmark subtracts only 0.4 s for the generator, which the profile shows at 1 s. Half of a node's time is
now in hashing, frames and the join: with four owners, a frame has about 25 entries, two dictionaries and a dozen allocations.

One fetch for all streams of a holder would let six taps share a frame, since entries already carry their tap.
The larger step is a block that spans a whole interval when a tap has few records. It would divide the first cause by ten,
but the log's index, the plan, the entry's 16-bit start offset and the watermark all assume one slice per block.

### The profile in 0.3.0

One day of that trace took 3,280 ns per flow on a loaded machine. No function has 4% of the samples.

| threads | share | largest parts |
|---|---|---|
| taps' sources | 25% | the generator 5 to 8, dictionaries 5 |
| join | 25% | cells 4, names 1; the rest follows the number of frames |
| network, of taps and nodes | 21% | copies and TLS; size estimates 1 |
| scatter and validation | 17% | allocation 3, copying entries 2 |
| building versions; disk | 9% | cells 3 |
| Raft | 3% | |

Dictionaries that start with room for a small block, and do not hash the empty value, gained nothing. Three quarters of their time are cache
misses: a batch has hundreds of open blocks, and the records alternate between them. Frames are similar, since a chunk has thousands of slices.

In one run on an idle guest, the three days took 2,720 ns per flow and the default mix 670, **a ratio of 4.05**; `b970687` took 2,530 and 710. Release builds
that ran simultaneously on the loaded machine took 69.4 CPU-seconds against 68.6 for `b970687`. The ratio of 2 still needs blocks and frames that span an interval.
