# Publications in packs and parts

**Problem.** A publication was one buffer, and a version a full copy. An hour of 100 links has 85 MB, so a month's correction needed
140 GiB, and one late flow in 1,000 stored all of it again, though only 0.9% of the cells changed. See [the bugs](../bugs/publications/large-publications.md).

## Where the list of parts is

| Option | For | Against |
|---|---|---|
| Share equal chunks | No arithmetic | One late flow in 1,000 changed all 576 runs of 24 links |
| A table's section is an index of parts | The header needs no digest of the whole table | Equal content has unequal digests. The test for a changed hour, the budget of the networks, `source_digest` and the choice of a rollup all depend on digests or lengths, and every reader changes |
| **The manifest lists the parts, and the header keeps the digest of the sum** | Headers, readers, exports and version digests are those of 0.5.0. Each read checks the sum. The writer does so before it stores an addend | A reader holds the whole table, as before. The writer needs the whole table for its digest |

Parts address a publication's *body*, not a file, so a part has 45 bytes however many packs it spans, and the catalog resolves it.
A version without reused sections needs one offset. Large tables get packs of their own, because a summary names the current batches and
differs in each attempt: with a plain cut every 8 MiB, a new leader would share no pack with the old one.

The last part has the names of the sum, and cells of other names do not count. That lets a network leave the list without a cancelling
part, and lets a reader copy every unchanged run. Its price is the class names in each addend, about 70 kB with 3,500 applications.

[Work that moves ahead of the close](early-parts.md) needs no other format, but must still produce the canonical table
for its digest. The column encoding with bit lengths (6.3 instead of 10.3 bytes per cell) is not built: today's readers skip runs without
decoding them, and it would cost each of them 21 to 29 ns per cell. A part starts with its own format version, so it can be added.

## Stages

Packs alone took the reclassification of 36 hours from 991 to 960 MiB. The rest was a stage's totals. Shorter stages would repeat the join
from the checkpoint before each, so the owners instead store their totals at each hour's close. The control state does not say which hours
a blob has, so the leader reads the blobs of a stage above two hours once more to find out. With hourly checkpoints it never does.
Ending every step at a close was a mistake: a year of one record an hour then took over 90 s in an unoptimised build, since each of its
8,760 steps encoded all totals so far. A step now ends there only once it has 64 kB of input.

## The lock

The correction holds `published_hours_lock` while it stages, and `publication_lock` only for the last hours and the commit. Marks, counters,
losses and the second correction wait as before, so no staged hour can become stale, and nothing needs to be compared or staged again.
An hour whose first version waits for late records therefore still waits for the staging. To end that, staged work must survive a change
of the correction's revision, and so must the blobs of its checkpoint sums.
