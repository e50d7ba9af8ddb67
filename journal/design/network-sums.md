# Sums by network

## Problem

With 100 links and thousands of networks, a node spent 600 to 900 ns per flow more than without networks
([profile](../measurements/network-cost-of-0.5.0.md)). A commit then has millions of sums, by link, direction, label and network. They were kept in a hash
table of 82,000, which was sorted and merged into the totals whenever it was full. Each record looked its address up, with few overlapping cache misses.

## Design

**Buckets.** An addition is 16 bytes: both directions of a flow, and the AS number. It is appended to the bucket of its tap and label, a list of chunks of
16. A *drain* sums one bucket at a time in a table whose only key is the AS number, sorts the numbers that occurred, and encodes the run once. It takes the buckets
of all threads together. Reverse links are two more buckets of each tap. A record of 512 MiB or 262,144 packets uses all 16 bytes for its one direction, and one of
2^47 bytes or 2^34 packets goes straight into the totals.

**Memory.** The buckets grow in segments of 256 KiB, up to 128 MiB for a joiner. They may take a quarter of the pool's free memory, or a 64th of its capacity,
and each thread 1 MiB in any case. The growth is reserved before a slice is joined. At the limit a thread drains its own buckets, and buckets that have twice
their share are freed. Nothing has a fixed size, so sparse traffic and corrections pay only for the buckets that they use.

**Look-ups.** One function searches up to 128 addresses level by level, and prefetches each level for all of them. The prefixes of rules use it too. A node that
can hold all its boundaries without further nodes does so if that takes no more memory, so a dense IPv4 table is one flat array. The two halves of a pair share one look-up.

**Sums.** A run keeps its addends until the later ones are twice as long as an earlier one, and then sums them all at once: one decoding, a stable sort of
8-byte keys, one encoding. The leader sums the open interval once per commit, in place. Before, each encoding of the open sums merged them again.

## Measurements

`join_cost --preset carrier --exporter-style router --taps 100 --rate 80000 --duration 120s --nodes 2`, with a commit each minute. The variants of a row ran at the same
time on six cores of a machine with a load of 50 to 250, so only the figures of one row compare. Their totals had equal digests. Figures are ns per flow.

| Change | Input | Stages | Before | After |
|---|---|---|---|---|
| Buckets | A table, 8,192 networks in one /15; one run | join, totals, commit | 643 | 364 |
| | The same with 131,072 networks | | 963 | 478 |
| Prefetched look-ups | Those two tables; one run | join | 287; 391 | 284; 332 |
| Summing all addends at once | The same | sum | 53; 105 | 42; 84 |
| Segments, and the shared search with flat nodes | `--networks 5000 --network-table`; median of 5 | join | 277 | 228 |
| | `--networks 75000` | | 303 | 258 |
| Hashing in the drain instead of the append | 5,000; 75,000 | join, totals | 275; 324 | 246; 318 |
| Adjacent prefetches and sums of 32 bytes in the drain | Stated; table; by `perf` | drain | 29; 27 | 21; 23 |
| One capacity check for each encoded cell | 2,000 cells in a loop, ns per cell | | 14 to 19 | 8 to 10 |
| Not dividing a commit that fits into a blob | 5,000 stated, one node, 180,000 flows/s; median of 3 | commit | 33 | 15 |
| Large records in the buckets | `--taps 4 --networks 300 --network-table --flow-weight 20000`; median of 3 | join, totals | 1,421 | 584 |

Without networks, these four stages took 184 before and 183 after the first five changes (medians of 5). Sparse traffic, 12 hours at 77 flows/s on 24 links, took 5,274 and 5,038.

The whole cluster, before the last four changes: `splitpath bench --preset carrier --exporter-style router --taps 100 --nodes 2 --rate 200000 --duration 120s
--hot-key-share 0.1`, with the seeds 11 to 13. Both `quick` builds ran at the same time, and all reports were exact. Figures are CPU-seconds of the nodes, for 23.9 million flows.

| Input | Before | After | Largest node, MiB |
|---|---|---|---|
| A table, 5,000 networks | 34.1, 34.9, 34.0 | 22.3, 21.9, 21.3 | 943 to 956; 967 to 991 |
| 5,000 stated networks, also with the AS column | 49.8, 49.7, 51.8 | 19.7, 20.0, 21.9 | 1,344 to 1,377; 1,021 to 1,075 |
| No networks | 14.8, 14.1, 14.8 | 14.5, 13.7, 14.4 | 846 to 868; 872 to 893 |
| 6 hours at 77 flows/s, 24 links, stated, also with the column | 10.2, 10.9, 10.6 | 9.0, 9.4, 9.1 | 188 to 200; 184 to 193 |

## Rejected

| Option | Result |
|---|---|
| An id for each value when it is appended, and an array by rank in the drain, as in the prototype | The first version. The join evicts the table of ids between two bursts, so each addition missed the cache once more |
| Adding each large record straight to the totals | With `--flow-weight 20000` most records are large, and the nodes took 16.5 s instead of 10.0. Sampling routers can send such records too |
| One growing vector of chunks | A fresh page costs 0.8 ns per byte on this guest, and doubling touches each byte twice |
| A flat node wherever it needs at most 16 slots for each boundary | The model tester found tables of 600,000 to 950,000 prefixes that took 58.5 MB instead of 15 to 43, so a small budget refused tables that 0.5.0 accepts. The benchmark's table is flat either way |
| Summing addends in an array by rank | Not built. Stored runs have AS numbers and no ranks, so each cell would need a search |
| Interleaving the dense cells of both directions ([patch](../experiments/networks/interleaved-rows.patch)) | Saves about 8 ns in the functions that add, by `perf`. The stages took 364 against 340 with a table, and 183 against 183 without |
| One addition for two records of a flow outside the pairs' path ([patch](../experiments/networks/paired-records.patch)) | Within 3 ns either way: the second record's cache lines were already loaded |
| Huge pages | A prefetched random read of 64 MiB took 15 to 16 ns with them, and 16 to 18 without. Their first touch costs three times as much |
| Decoding a cell with a vector mask and fields of 28 bits | 9 to 10 ns per cell instead of 12 to 13, but only for positive counters, so it would be a third decoder |

**Wrong guess:** that instructions would matter once the sort was gone. In the look-up, the append and the drain, 40 to 70% of the samples are on a prefetch that waits for the TLB.

## What remains

With a table, the look-up takes about 30 ns per flow on the busy machine, the append 22, the drain 22, gathering 16, and encoding, checking and summing the cells 30. The first
three are one cache and TLB miss each. Fewer would need additions that are partitioned in two passes, or a table with slots of 16 bits.

The dense cells of 100 links and 3,500 classes take about 45 ns, because they are decoded and encoded up to five times between an owner's matrix and the stored sums. Class
numbers that all nodes share would save the renumbering.
