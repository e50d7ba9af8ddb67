# The stated AS as a column

## Problem

In block 5 the exporter's AS is a part of a record's attributes. With 5,000 networks, most records of a block have attributes of their own. So the tap missed its placement
cache, the holder decoded the block instead of forwarding it, every frame carried a large dictionary, and the owner built an origin for each link, network and set of flags.
The [profile](../measurements/network-cost-of-0.5.0.md) put that at about 300 ns per flow with two links.

## Options

| option | outcome |
|---|---|
| Intern the AS apart from the other attributes, in the tap and in the owner's origins | Not built. It needs no format, but was estimated to save 175 of the 300 ns. Blocks and frames keep their dictionaries, and holders still decode them |
| A column of indexes into a dictionary of networks | Not built. It saves 6 bits per entry, but needs a look-up per record in the tap, and a translation at the holder |
| A number in every entry | Not built. Input without AS numbers would pay 4 to 8 bytes per entry |
| **A column of plain numbers in the pages that have any, and 0 to 2 numbers after an entry** | Chosen |

- Two spare bits of a page and of an entry's shape hold the count of numbers. The halves of a pair nearly always share one. The layouts of keys and records are unchanged,
  so the join's loops only read one more word.
- **Input without AS numbers keeps its bytes and its versions:** block 5, frame 2 and checkpoint 4. Only a block with the column is version 6, and only it causes frame 4 and checkpoint 5.
  So no node needs to know the cluster version.
- Until cluster version 6, a tap decodes each finished batch with AS numbers and stages it again as version 5. A second mode of the builder would be cheaper during an upgrade, but would keep the
  AS in the attribute keys and the placement cache for good. The conversion was not timed.
- Blocks of version 5 keep their numbers in the attributes, because an owner of 0.5.0 must read their frames. An owner takes the bitwise or of both sources.
- A hot key's records are combined only within one AS. A reversed move drops the numbers, so its blocks are decoded.

## Measurements

`quick` builds of ae41d04f without and with the change ran at once, on a guest with a load average of about 50. The table has the range of three runs, in ns per flow. The tap's stages ran once,
and the first includes the exporter. The digests of the totals were equal.

    join_cost --live --preset carrier --exporter-style router --taps 10 --rate 100000 --duration 90s --batch-interval-ms 250 --networks N

| | 5,000 networks: before | after | no networks: before | after |
|---|---|---|---|---|
| tap: decode and stage | 836 | 653 | 640 | 639 |
| tap: finish | 125 | 118 | 101 | 104 |
| holder: scatter and extract | 231 to 250 | 59 to 64 | 52 to 53 | 54 to 57 |
| owner: unpack | 14 to 15 | 78 to 113 | 72 to 100 | 72 to 100 |
| owner: join, with the sums of 0.5.0 | 496 to 523 | 262 to 282 | 112 to 114 | 112 to 119 |
| **all stages** | **1,753 to 1,806** | **1,206 to 1,265** | 989 to 1,020 | 993 to 1,027 |
| bytes per flow: block; frames | 30.6; 54.4 | 25.9; 35.6 | 22.2; 31.5 | 22.2; 31.5 |

Input without AS numbers was 3 to 20 ns slower, which is within the noise of those runs. An owner's pair of records has 16 more bytes.

With the column and the first buckets of sums, one run of `measure_live.py` with 8 links and 200,000 flows/s gave 481,000 flows per CPU-second, beside 333,000 for 0.5.0. Both were exact.

## The next costs

| change | measurement | kept |
|---|---|---|
| The holder decodes a small block with the owner's vectors, not row by row | Scatter in three runs, with 4,000 flows/s on a link: routers 150 to 152 before, 73 to 76 after; probes 195 to 197 before, 106 to 116 after. With 200 flows/s: 366 to 393 before, 276 to 296 after. With 2 flows/s: no change. With 30,000 flows/s, where only hot partitions are decoded: 20 to 23 before, 15 to 17 after | yes |
| The tap loads the AS with the address, not by gathers | The gathers had 18% of the samples of `stage_page`, or 10 ns per flow. Not timed by itself | yes |
| The tap prefetches the output of its sort | Median ns per record of `finish`, for batches of 500, 2,000 and 4,600 records: 81.6, 72.2, 58.3 before; 81.6, 69.1, 55.1 after | yes |
| It prefetches all staged records first | 82.6, 71.1, 56.3 | no |
| It pairs halves in order of arrival, and sorts only the entries (`experiments/pairing-in-arrival-order.patch`) | 73.5, 67.6, 50.8, with 0.6% more entries. Its table would lose an estimated 6 to 12% of the pairs whose halves are half a batch apart, and exceeds the L2 cache for the batches of files | no |
| Holders forward blocks from 300 records on, not 3,072 | Holder and owner, with 3, 8 and 24 owners and 4,000 flows/s on a link: 154, 202, 322 against 178, 187, 187. Vector decoding then took 75 off the latter | no |
| Huge pages for the heap, again | 471,000 flows per CPU-second against 481,000 | no |

The tap's variants took turns by batch in one process. The choice depended on the count of blocks, so it was correlated with the traffic, and differences of 3 ns are weak evidence.

## What stands in the way

In a live profile with 10 links and 200,000 flows/s, staging and packing took about 220 of 2,560 ns per flow, and holders and unpacking 177. Their samples fall on first loads of staged
records, on the stores of entries, and on page faults for waiting frames, which are 54 of the 177. No function of either has over 55 ns.
