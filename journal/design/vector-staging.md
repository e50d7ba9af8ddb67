# Staging, link selection and pairing with vectors

## Problem

A live tap's `source` thread was the largest part of the main job's CPU time. The goal was to halve it for all four styles of export.
**That was missed: it fell by 10 to 30%.**

All figures are ns per flow on a Zen 5 guest with a load average of 60 to 160, at 1.3 to 2.5 instructions per cycle. They are about
twice those of an idle machine, and **only the two figures of a pair compare.** Each pair is a single run of `quick` builds at the same time.

    perf record -e cpu-clock splitpath bench --input ipfix --preset carrier --exporter-style STYLE --taps 1 --nodes 2 \
        --rate 62500 --duration 150s --start 2027-01-04T00:58:30Z --hot-key-share 0.1 --seed 7351

| bae7f4a3; 88ad633b | router | probe | repeating router (seed 7352) | plain (seed 7352) |
|---|---|---|---|---|
| `source`, whole run | 747; **521** | 738; **539** | 675; **608** | 894; **714** |
| the same from 64 to 89 s, while the old build still tracks all halves | 873; 497 | 746; 459 | | |
| the same from 114 to 148 s, after an interval boundary | 636; 523 | 678; 575 | 698; 656 | 897; 712 |
| tap's peak MiB | 252; 179 | 247; 176 | 139; 148 | 164; 154 |

Every report was exact and had no mark. The later build also has the vector pages of [block 5](block-and-checkpoint-formats.md), and it
divides each record's bytes [by minute](provisional-traffic.md), which is new work.

## Decisions

**Staging computes eight rows at once** (`block/prepared_rows.rs`): the order of the endpoints, XXH3 of the key, the block, the bytes of two
minutes and the staged words. One loop of about 65 instructions then looks the placement up and copies the words. A placement's slot sums the
bytes, so minutes, estimates and bytes without packets need no branch. Cut, oversized and new rows take the code for single records.

That is a second implementation of the key's order and hash. `tests/record_runs.rs` requires both to give the same bytes. It found that
`Endpoint` orders two addresses of different families by their octets, so such rows with equal ports take the single path.

**Rows are grouped by route with vector comparisons,** and a group of 12 or more is summed up with masks. Subscriber prefixes are compared
with whole columns, up to 24 ranges. A chunk's selected halves are a bit set, so a look-up no longer passes over the untracked rows.

**Variable-length rows are walked once.** The walk that counts a message's rows keeps their spans. Empty texts are skipped by a bit set.

**A family's records are paired in one sweep** after the sort, not group by group.

## Each change

These are the samples of the functions concerned, in the runs above or in `measure_live_input` (†), beside an unchanged function as the scale.

| change | before; after |
|---|---|
| [fewer tracked halves](half-tracking.md), router: look-ups and growing the table | 105; 32 |
| vector staging, router, with the minutes in both (†) | 0.77; 0.58 times the old packing |
| vector staging, repeating router, where only the later build has the minutes | 70; 57 |
| route groups, router (†) | 0.48; 0.21 times the old packing |
| route groups, repeating router, which has four times as many | 58; about 33 |
| one walk, and skipping empty texts, probe | 27; 18 for the texts. The second walk took 17, and the first grew by 3 |
| pairing in one sweep, wider loops over paths and names | not timed alone |

## What failed

| attempt | result |
|---|---|
| vectors for the order and the block key, and one scalar loop for the rest | no gain. The loop kept 145 instructions and spilled its registers |
| the same in five short scalar loops (`experiments/decoder-speed/scalar-staging-passes.patch`) | no gain. We had guessed that the loop waited for its stores, but the time followed the instruction count, which stayed near 200 |
| pairing in arrival order, with a slot that holds only an index | 44 for that loop alone. A store's address depended on two loads, and the iterations did not overlap |
| the same with the hash in the slot (`pairing_before_sort.rs`) | halves that were 20,000 records apart stayed unpaired in a third of the flows |
| a reduction over groups of rows | the compiler vectorized it across the groups, with gathers: 11% of converting |

## What stands in the way

The profile is flat. The router's 521 are:

| part | ns | what remains |
|---|---|---|
| sort, pair | 67 | comparing a pair's keys reads 4.7 MB of staged words at random, and packing reads them again |
| staging | 58 | a third are cache misses of the placement, the item and the words |
| each message: frame, session, number, hash | about 50 | the first read of a datagram that another core has written |
| link selection, equal records, coverage | about 50 | half is per chunk of 64 rows, in ordered maps |
| packing | 41 | |
| the kernel | 39 | mostly page faults |
| converting; copies | 36; 30 | a run's sets are copied, so that 16-bit offsets reach them |
| look-ups | 32, and 73 for a repeating router | a chunk has about three, so a TLB miss overlaps with nothing |
| cut records | 20 | they take the single path, in the minute after a boundary |
| over 100 smaller functions | about 100 | |

Not built: one staged entry for a two-way row, chunks of more than 64 rows, staged records of 32 bytes, and staging directly into ranges of
partitions, so that sorting and packing stay in the L2 cache. The last has the largest estimated gain, about 40.
