# Block 5, frame 3 and checkpoint part 4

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
