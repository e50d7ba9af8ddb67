# Decoder speed: from message bytes to a batch

## Problem

A live tap took 1,160 ns per record. The goal for its computation (decoding, exporter semantics, batch building) was 120.
**It was missed: 184 to 196 ns, from 372 to 421.**

## Method

`splitpath-netflow`'s example `measure_decoding` times that computation on an IPFIX file. The input was the first link of
`--preset carrier --rate 250000 --duration 70s`: 9.5M records of 4.3M flows, about 21 per message, with no end reason.
74% of them need the interim table, 33% insert into it, and 11% find an entry.

The machine was a 32-thread AMD EPYC guest at a load average of 10 to 60, where a random access to 64 MiB took 250 ns, or
21 ns in prefetched groups of 16. One binary varied from 176 to 250 ns. So variants ran at the same time, pinned to one
core, on three cores. **Only figures in one row compare.** All variants gave the same digest of their records.

## Each step alone

| step | before | after | kept |
|---|---|---|---|
| fields from a padded copy of the set, text checked with SIMD, no allocation per set, a prefetched index (38e366a; single runs) | 538, 569, 646 | 288, 368 | yes |
| hash and prefetch in loops of their own; evidence and observations by column | 356, 371, 358 | 279, 307, 296 | yes |
| builder: staged records of one cache line, with prefetched partners | 279, 307, 296 | 265, 288, 281 | yes |
| entries in their buckets, instead of an index into an array (55ef4aa) | 277, 268, 299 | 276, 268, 297 | yes, for the snapshots |
| builder: prefetch partners' references; count interfaces per exporter | 276, 268, 297 | 262, 254, 280 | yes |
| keep a column's location in registers | 262, 254, 280 | 255, 245, 271 | yes |
| no `memcmp` on empty terms | 192, 176, 192 | 191, 171, 190 | yes |
| the same in batches of 300 records | 200, 197, 195 | 185, 183, 180 | yes |
| a second compiled copy of the rules, for templates with only usual elements | 203, 210, 204 | 184, 196, 189 | yes |
| huge pages (glibc's `hugetlb` tunable) | 255, 245, 271 | 262, 244, 271 | no |
| CRC-32 for duplicate datagrams (`crc-duplicates.patch`) | 176, 177, 182 | 177, 178, 182 | no |
| non-temporal prefetch of buckets (`non-temporal-prefetch.patch`) | 184, 196, 189 | 185, 198, 190 | no |
| a table instead of a binary search for `--interface` (`mapping-ranges.patch`), seconds | 1.41, 1.53, 1.42 | 1.42, 1.56, 1.44 | no |
| **all** | **401, 421, 372** | **184, 196, 189** | |
| all but the `memcmp`, on the same flows as a router's fixed-length records with interfaces and end reasons | 312, 250, 246 | 196, 160, 152 | |

The patches are in `experiments/decoder-speed/`. Assigning `--subscriber-prefix` directions per run was not timed alone.

The rules are written once. The second copy comes from masking the template's set of targets with a constant, after which
the compiler drops the rules for the others.

**Snapshots.** A delta's entry has 16 bytes: 61 bits of the key's hash, and the low 32 bits of two times. A snapshot of 1.2M
entries went from 40 MB in 70 to 83 ms to 20 MB in 18 to 28 ms. In a full table, one look-up in 10^12 meets another
half's entry, which can cost a SYN flag or a corrected start, and never a counter. Running totals keep 125 bits.

**Blocks** keep their format, with 0.685 keys per record. The pairing window already spans a whole 250 ms batch, so more
pairs need longer batches. Short traces hid a miss: over 3 minutes, a flow has 2.42 records of 16.7 bytes, or 40.3 bytes.
Real-time batches now always compress their names, which gives 36.8 bytes per flow. It costs 5 ns per record (182, 184, 247
against 187, 188, 252), which the figures above do not include. Addresses are the largest part, with 5.9 bytes per record.

## Several links

Each link of a process decoded the whole spool.

| option | result |
|---|---|
| skip other links' records before converting them | wrong: a flow's egress interface changes with its route, and the new link then lacks its running total |
| one decoder, always | links restart from different positions, and each has its own handover from a standby |
| **links join a shared decoder when they are at the spool's end with an equal state** | a link that stalls leaves it, and resumes from the shared snapshot |

For 6.3M router records on 8 interfaces, from the spool to batches: 1.42, 1.56 and 1.44 CPU-seconds as one link, and 2.16,
2.50 and 2.13 as eight. In another run, one of the eight alone took 0.97 against 2.18 for all. After a restart and during
a backlog, each link still decodes for itself, with its own interim table.

## Wrong guesses

- "A prefetch never blocks." On a TLB miss it did: 41% of the conversion loop's samples were on one prefetch instruction.
  Only prefetches that are close together overlap.
- "One miss per look-up must beat two." The table of whole entries is four times the size of the index, and tied.
- "Hashing the datagram costs 5 ns per record." A faster hash gained nothing, so that is probably its first read.
- "The existing tests cover the rewrite." Comparing the old and new decoder on 6,000 random templates (343,000 records,
  125,000 defects) found that repeated initial-flags fields were now combined. After that fix, none differed.

## Distance to the roofline

| part | ns of 190, from the profile | estimated floor |
|---|---|---|
| interim table (by leaving it out) | 60 | 25: 0.74 random accesses, and their hashes |
| record boundaries and scalar fields | 32 | 15 |
| evidence and observations | 17 | 8 |
| per message: session, duplicate check, copy, statistics | 22 | 8 |
| builder | 55 | 35 |

So the code is at about twice its floor on this machine. The next steps: runs that span messages, so that hundreds of
look-ups overlap instead of 16; and scalar fields by column. Skipping the look-ups of short SYN records would change labels.
