# Block 5, frame 3 and checkpoint part 4

The rows and groups below were replaced before any release: see [vector-pages.md](vector-pages.md). Their code is in commit bae7f4a3.

## Problem

At fb20cf84 a holder decodes each block, hashes and sorts its entries, and writes frames of 55 to 69 bytes per flow, which the owner hashes
again. A block has 29 to 40 bytes per flow. Object storage will keep blocks for 45 days, so their format must last.

## What stays

| item | reason |
|---|---|
| the bytes of a flow key, its XXH3 hash, its partition and its fingerprint | checkpoints, patches, key lists and key filters name flows by them. XXH3 takes about 3 ns and needs no special instruction |
| frame 2, as the owner's form in memory, in spill files and in checkpoints | the join reads it at random. An owner unpacks frame 3 into it on receipt, so there is one join |
| blocks 3 and 4, read in place | every reader gets the same `BlockEntry` from all three versions |

Checkpoint part 4 has live flows under a keyed digest, and frames as opaque sections. `live-flow-format.md` describes it.

## Block 5

| part | content |
|---|---|
| header and dictionaries | as in block 4: counts, terms, attributes, server names |
| layout | the widths of the rows' fields, 32 bits that identify the hash seed, and the partitions of hot keys |
| columns | a list of kinds and contents, in row order: server name indexes and record tags. A reader skips a kind that it does not know, so AS numbers need no new version |
| groups | each has the entries of 2^n consecutive partitions, about 30 to 60, behind its length and counts. Its rows are bit-packed, in runs of one shape |

- A row has whole addresses and ports. The tap and the direction are not in it: the holder gives the tap, and the direction is in the dictionary of
  attributes. So a block can be attributed to another link, and reversed, by changing a few dictionary values.
- A record tag is 2 bytes for each piece that touches an interval boundary, instead of 8 for each cut piece.
- Rows use only shifts and masks. No instruction set is required.
- A tap at cluster version 4 converts each block to version 4.

## Frame 3

A holder copies the groups that overlap an owner's partitions, with the layout of each block and its translated dictionary indexes. A frame 2
follows, with the dictionaries and with the entries that the holder had to decode:

| the holder decodes | because |
|---|---|
| blocks 3 and 4, and blocks of another hash seed | they have no usable groups |
| blocks with fewer groups than twice the owners' ranges, or fewer than 64 | an owner would get mostly layouts and the rows of its neighbours |
| the groups of hot keys | their records are combined |
| everything, for a correction with a key filter | few keys pass |

The owner validates each row, and that its key hashes into its group. It drops the rows of neighbouring partitions. Since each group reaches some
owner, a tap cannot hide a row by misplacing it.

Taps learn the hash seed. It protects the join from keys that were chosen to collide, and a tap can already send any record.

## Options

| option | outcome |
|---|---|
| fixed-width rows in one section for each shape and size class, packed by `pext` | about 60 sections of 100 header bytes for each block and owner, against 6 kB of rows with 240 owners. Needs a second implementation without BMI2. Not built |
| block 4, and frames packed by the holder | small frames, but more CPU at the holder and at the owner. Not built |
| an index for each partition | 4,096 entries for blocks of which a quarter have under 10,000 entries. Groups adapt to the block instead |
| **groups of variable-length rows** | one header and one copy for each block and owner |

## Rows

The fields of a router's entries were counted first (carrier preset, 10% on hot keys, 1.6 records per entry). Block 4 takes 159 bits per entry.
Sorting by hash loses its differences between consecutive times, so the same fields would have taken 165.

| change | bits per entry (computed from those counts) |
|---|---|
| a hot key is stored once for its run, and does not widen the address spans of the block | -20 |
| exponential-Golomb codes, and the bytes' order follows the packets | -7 |
| such codes for the differences within a pair | -2 |
| a dictionary of attribute pairs with their lower port | -7, but it costs 1.5 kB for each block and owner. Not built |

## Measurements

`quick` builds on a guest whose load average was 100 to 270, so only simultaneous runs compare, and times are about twice those of an idle machine.
Every report was exact, and `join_cost` gave the same digest of the totals.

| bytes per flow, `join_cost --live --preset carrier --taps 2 --rate 120000 --hot-key-share 0.1`, 100 s, batches of 1 s | before | after |
|---|---|---|
| router: block; frames to 4 owners | 26.0; 51.5 | **22.0; 21.6** |
| the same for 60 s: frames to 24; 240 owners | 51.5; 51.5 | 22.0; 29.5 |
| plain: block; frames to 4 owners | 38.3; 66.5 | 33.9; 31.8 |

| whole cluster, beside its parent | before | after |
|---|---|---|
| `bench`, router, 2 taps and 2 nodes, 120,000 flows/s for 70 s across an hour's end, batches of 250 ms: CPU-seconds of nodes; taps | 5.9; 11.7 | 5.6; 12.1 |
| its log bytes per flow and copy | 32.9 | 25.7 |
| the same at 240,000 flows/s for 25 s | 3.1; 7.4 | 2.9; 7.5 |
| its log bytes | 26.8 | 22.8 |
| `replay` of 6M flows of CSV on 4 nodes: CPU-seconds of three runs | 8.01, 7.54, 7.30 | 8.14, 7.43, 7.60 |

**The bytes fell, and the CPU time did not.** We expected to save 80 ns per flow. The computation alone became dearer, and the smaller transfers only repay that:

| ns per flow of a router, 4 owners, in a run whose join took 90 in both | before | after |
|---|---|---|
| tap: decode and stage, which paired and packed most records before; finish the batch | 895; 44 | 797; 119 |
| holder: scatter; extract | 74; 14 | 23; 4 |
| owner: validate, and now unpack | 12 | 98 |

With 24 and 240 owners, holder and owner took 130 and 163, against 64 and 108. The join's own time differed by -22 to +45% in those runs.

## Wrong guesses, and what is left

- Unpacking an IPv4 pair takes about 450 instructions, not 200: it spills registers, and checks the bounds of each load. Block 4 decoded eight rows at a time.
  The roofline is about 15 ns per flow, for the hash and one write of the entries. The fixed-width rows of the table above may be nearer to it, at more bytes for many owners.
- XXH3 reads overlapping words. Hashing a key directly after storing its fields stalled for a quarter of the samples of both loops. The owner now hashes in a second
  pass, and an IPv4 key is stored at once. An IPv6 key still stalls in the tap, for 15% of staging. Neither change was timed alone.
- The owner writes each entry twice, to sort it by partition. A join that read rows in place would avoid the unpacking, and halve its frames' memory.
- The holder follows the groups' lengths with one cache miss each, about 5 ns per flow. A separate directory would avoid that.
- A filtered scan now decodes whole rows, where block 4 could skip the counters. It was not timed.
- A frame's estimated size first counted whole groups. With the simulator's small pages, a holder then sent one page for each partition, and seed 61 timed out.
