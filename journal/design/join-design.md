# The join's design: hash or sort, slice length, idle flows, checkpoints

## Problem

An owner gets 62,500 new flows per second and holds about 6M live ones, most of them idle. A hash table with timers
costs 260 to 730 ns per flow before any label, because every access misses the cache. The whole pipeline has about 600.

## Method

The example `join_cost` runs scatter and join on one thread, without network or disk. Figures are CPU nanoseconds per
flow of its `join` stage, three runs each, on an 8-vCPU AMD EPYC guest whose host had other tenants.

One binary varied by 20% from minute to minute. So the variants of one table shared one core and took turns of 100 ms
(`experiments/join/alternate.py`). Compare within a column and table only. Every variant gave the same digest of totals.

- *Peer trace*: 20M flows in 600 s, 24 taps, 4 owners. An owner has up to 1.1M live flows.
- *Full load*: the generator's mix at 62,500 flows/s for 12 minutes on one owner.

The patches in `experiments/join/` apply to "scripts: measure the CPU time per flow of each stress mix".

## Partitioned hash join against sort-merge

All variants work on 32-bit fingerprints, in batches of 1 to 16 partitions that fit the cache.

| variant | peer trace | full load |
|---|---|---|
| **two bitmaps, then a hash table for the candidates** | **319, 308, 299** | **296, 217, 224** |
| two bitmaps, then a sort of the candidates (`bitmaps-then-sort`) | 328, 306, 306 | |
| a hash table for all items (`hash-without-bitmaps`) | 353, 363, 314 | |
| a radix sort of all items, live flows included (`sort-merge`) | 337, 360, 320 | 327, 246, 270 |

Sort-merge costs 30 to 35 ns more per flow. Once the work is partitioned, the choice matters less than expected: the
gain comes from the bitmaps, which tell in one probe that most items match nothing. Replacing the candidates' sort by a
table gained 5 ns, which is within the noise. Keeping the runs sorted and merging them was not built: each of about 20
runs would be compared with the whole slice.

## Slice length

`SLICE_MS` was changed, and nothing else. Extraction is shown because its first run includes the page faults.

| slice | join | extract | frame bytes per flow | peak live flows | peak state |
|---|---|---|---|---|---|
| 10 s | 401, 349, 413 | 91, 49, 52 | 73.1 | 1.17M | 72 MiB |
| **30 s** | **306, 242, 287** | 110, 47, 52 | 69.7 | 1.09M | 68 MiB |
| 60 s | 269, 217, 258 | 153, 61, 57 | 67.8 | 0.80M | 73 MiB |

At 10 s each entry is probed as lookahead three times, and each idle flow three times as often. 60 s saves 30 ns in the
join and loses a third or more of that in extraction. It also doubles the three slices that an owner has in memory while
it joins (3.6 GB at ten times the load), and a report waits 30 s of event time longer. So the slice stays at 30 s, but an
owner that gets several small slices at once joins those of one interval as one (`traffic-mixes.md`).

## Idle flows

| variant | work per idle flow and slice | peer trace | full load |
|---|---|---|---|
| copy every run in every slice, as a merge would (`rewrite-idle-flows`) | 40 bytes read and written | 328, 336, 355 | |
| **immutable runs, dropped whole** | one bitmap probe with 4 bytes | **285, 275, 294** | **296, 217, 224** |
| a persistent hash index over the runs (`index-idle-flows`) | none | 352, 389, 407 | 379, 317, 316 |

The wrong guess was that no work for idle flows must be cheapest. A stored flow lives for about eight slices, so it costs
eight sequential probes. The index costs a random insertion and a random removal per stored flow, and a random lookup
for every entry. It would win with idle timeouts of hours.

## Full against incremental checkpoints

Runs are immutable, so an incremental checkpoint can refer to a stored run and add one bit per removed flow
(`incremental-checkpoints`, which restores each checkpoint and compares the flow counts). One owner, 6,250 flows/s for
40 minutes, 645,000 live flows:

| distance | full: MiB each | bytes per flow | incremental: MiB each | bytes per flow |
|---|---|---|---|---|
| 60 s | 38.4 | 99.5 | 19.4 | 53.9 |
| 300 s | 42.8 | 20.0 | 33.6 | 16.1 |
| 600 s | 42.8 | 8.9 | 42.8 | 8.9 |

Checkpoints are about 1 GiB of log apart, which is 460 s or more at full load. Hardly a flow outlives that, and the
lookahead is new every time. So incremental ones save at most 4 bytes per flow, and would make each checkpoint depend on
the blobs of earlier ones. Full checkpoints stay. Encoding one costs 2 to 6 ns per flow, since it is a copy of memory.

A fault in them showed only on separate machines: an added node peaked at 4,165 MiB. It took 7 partitions from each of
23 owners, and kept each owner's whole lookahead frames. A restored frame is now rewritten with its own partitions only.
