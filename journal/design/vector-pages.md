# Block 5 in pages that vectors pack and unpack

## Problem

The [first rows of block 5](block-and-checkpoint-formats.md) cut the frames from 51 to 22 bytes per flow, but saved no CPU. In a profile of two nodes and
two router taps (150 s, 18.7M flows), the holders and owners took 285 ns per flow: 93 for unpacking and sorting, 16 for hot keys and about 135 for the join.
Packing was the largest single function of the taps, also with 100 taps on 24 machines. Each row was a serial chain of exponential-Golomb codes, and
its widths came from a further pass over the whole block.

## Options

| option | outcome |
|---|---|
| The join reads packed rows in place, and waiting frames stay packed | Not built; counted only. With 100 taps, a slice has about 9,000 blocks of four shapes. A tile of one partition would take 1 to 10 rows from each, with its own layout. Merging a chunk's blocks on receipt leaves 450 columns of 110 entries |
| Frames stay packed, and each step unpacks them in 8 passes | Not built. It would save about 150 of a node's 580 MiB (est.), but unpacks the lookahead's hits twice and the units at each pass's bounds twice: 15 to 35 ns per flow (est.). The preview, checkpoints and spilling would all need it |
| Row lengths in bytes, so that lanes decode the old codes | 1.25 bytes more per flow, which misses the 24 |
| One loop that unpacks a whole unit in registers | Built first. **No faster than the old rows** with 4 owners (76 against 73 ns). It had about 1,800 instructions per unit, spilled unaligned vectors, and each step waited for the last |
| **Short loops over the columns of 8 units** | 58 against 75 ns |

## Format

`block/layout.rs` and `block/page.rs` have the details.

- A **page** has up to 256 entries of one address family and record count. Each column has its own base and width there, so no statistics precede the
  packing, an outlier widens one page, and a hot key's pages store no key.
- A heavy-tailed number has its bit length in a column, and its mantissa in a stream. One prefix sum locates all mantissas of 16 rows. From the counted lengths
  of a router's records, that is 3 bits more per pair than the codes. Narrower pages and a shared server name repay it.
- A holder cuts a page at **units** of 16 rows, by a directory of 3 bytes for each. An owner gets about 90 rows of other owners from each block.
- An owner hashes the keys in a first pass, and so knows each entry's final offset. The second pass writes it once.

## Measurements

`quick` builds, on a guest whose load average was 50 to 130, so times are about twice those of an idle machine. Both variants ran at once on the same two cores,
so each row compares only within itself. The figures are ns per flow in the last two runs of one process each, before (bae7f4a3) and after:

    join_cost --live --preset carrier --exporter-style router --hot-key-share 0.1 --taps 2 --rate 120000 --duration 70s --nodes N

| | tap: finish the batch | holder: scatter and extract | owner: unpack | join | block bytes | frame bytes |
|---|---|---|---|---|---|---|
| router, 4 owners | 150 to 109 | 33, 36 to 22, 23 | 82, 90 to 64, 63 | 121, 110 to 125, 107 | 21.9 to 21.5 | 21.3 to 21.5 |
| 24 owners | 168 to 121 | 35, 36 to 28, 29 | 86, 84 to 61, 60 | 108, 112 to 110, 112 | | 22.1 to 23.5 |
| 240 owners | 161 to 101 | 72, 71 to 64, 63 | 148, 153 to 105, 100 | 238, 241 to 198, 205 | | **30.7 to 38.8** |
| probe, 12 owners | 181 to 133 | 70, 58 to **63, 70** | 96, 77 to **73, 81** | 142, 116 to **154, 156** | 26.3 to 25.1 | 27.2 to 27.2 |
| plain, 4 owners | 245 to 144 | 54, 54 to 45, 42 | 87, 83 to 77, 68 | 157, 155 to **178, 159** | 32.7 to 32.3 | 30.8 to 31.2 |

The later build also has a faster pairing, and counts evidence and reverse links in the join. The pages alone took the first column from 167 to 121 with 4 owners, with
equal digests of the totals. Scatter fell from 28 to 13 mostly because a stripe of one hot key now goes to its sums directly, without being encoded, hashed and sorted.

**Holder and owner are about 15% cheaper for a router, and no cheaper for a probe. The aim was half.**

## Against 0.4.0

The release build of fb20cf84 ran beside a `quick` build with the pages and the hot keys' path, on four shared cores. A `quick` build is about 9% slower. Every report
was exact. The figures are single runs, or two, of shortened scenarios, and differences under 20% are within the noise. They precede the counting of evidence and reverse links.

| CPU time of the nodes | 0.4.0 | now |
|---|---|---|
| `measure_mixes.py`, ns per flow: default | 799, 605 | 737, **723** |
| regex rules; unique names; port reuse | 1,059; 659; 634 | 1,012; **706**; 631 |
| one-way flood | 582, 413 | 591, **444** |
| hot keys | 721, 806 | 752, 767 |
| mostly split; long export | 781; 847 | 720; 858 |
| sparse days | 2,716, 3,152 | **3,426, 3,321** |
| `measure_backlog.py`, 9.6M flows, s | 6.75 | 6.52 |
| `measure_corrections.py late-few`, s: sampled keys; live flow | 0.48; 1.03 | **0.83; 1.52** |
| `late-halves`, 1.2M late records, s | 2.8 | **3.6** |

**Sparse traffic and corrections were slower.** Sparse traffic took 3,341 with the old rows too, so the pages are not its cause. A correction's scan unpacked every record.
It now hashes only the keys, and unpacks the units that have a selected one. That change is not timed.

## Large tiles

A busy owner's partition has 50,000 entries or more, so its table, items and entries exceed the L2 cache. We emulated that with tiles of 16 partitions, 100 taps and
300,000 flows/s, and switched each prefetch in one binary. The machine's speed changed by half between runs, so the table has the join's time divided by
that of an unchanged stage of the same run. The evidence is weak.

| prefetch | runs |
|---|---|
| none | 1.29, 1.49, 1.84, 1.13 |
| table slots instead of entries, and the next entries when they are joined | 1.18, 1.13, 1.06 |
| the next column's index | 1.19, 1.35, 1.13 |
| the chains of later sets; **deleted** | 1.32, 1.29, 1.23 |
| all three | 1.11, 1.94, 1.07 |

That unchanged stage was itself a defect. After 2^23 additions a thread empties its cells, and each then became a delta that scanned all labels for its evidence:
180 to 350 ns per flow. They are now added by rows.

At 15M flows/s on 48 nodes, building the set of a group's keys for its spilled flows took 6% of all CPU time. A set now has about 32,768 keys, or one partition. That was not timed again.

## What stands in the way

- No function of the holder or the owner has over a tenth of their time. In the join, the samples fall on prefetches and first loads: cache and TLB misses.
- Fresh memory costs about 1 ns per byte, and a node's frames are 290 of its 580 MiB. **The memory target needs packed waiting frames,** which cost CPU.
- A live flow keeps its 25 bytes. The fingerprint cannot be a part of the id, for the reasons in [live-flow-format.md](live-flow-format.md).
- Tiles cannot be smaller than a partition. Dividing one by fingerprint would keep the table and the items in the cache, but not the entries.

*Wrong guess: vectors make unpacking five times as fast.* We counted 100 instructions per entry and expected 12 ns. Hashing, clearing the output and writing each entry
at its offset are scalar or wait for memory, and are now over half of the stage.
