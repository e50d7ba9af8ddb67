# Flows beyond the memory budget

## Problem

An answered SYN is an open flow for 600 s. A tenfold flood at 31,250 flows/s leaves 62 million live flows, 2.2 GB, on each of
three nodes, and one slice of its input takes 190 MB there. With a budget of 512 MiB and a limit of 4/3 of it, 0.4.0 was killed
137 times in a flood of 350 s, and published nothing. A stress test found four causes:

| | cause |
|---|---|
| T1 | An owner loaded its whole checkpoint before any check |
| T2 | A checkpoint's snapshot and the allocator's free memory were not counted |
| T3 | An owner that exceeded its share took half of its partitions at a time, and replayed the log for each half and output: up to 6 times the CPU |
| T4 | The flows are needed. The documented timeouts cannot change |

## Options

Only the last was built. The others' numbers are computed from the sizes above.

| option | memory per node, of 512 MiB | verdict |
|---|---|---|
| Size the passes from the checkpoint's parts | fits, with 8 passes or more | Ends the crash loop. Each span still replays up to 10 minutes of log per pass |
| Live flows of 20 bytes | 1,190 MiB, and 1,790 while a node is down | Only moves the limit |
| Flows on disk, fingerprints in memory | 240 MiB, and 360 while a node is down | Leaves nothing for the input, and still grows with the flood |
| A Bloom filter per run in memory | 75 MiB at 10 bits | 3.4 million keys against 20 filters each give 700,000 false reads per slice |
| Map the runs from files | up to the kernel | A read error is a SIGBUS, damage goes unnoticed, and the simulator cannot fail it |
| Keep checkpoint parts on disk and filter them in each slice | fits | Reads, decodes and hashes 1.7 GB per slice |
| **Flows and fingerprints on disk, and the input too** | under 1 byte per flow | Reads 250 MB of fingerprints per slice, and the pages that match |

## Design

- **A reservation belongs to the allocation,** a run's encoded flows or a response's frames. A snapshot, a prefetch or a second
  join that shares the allocation therefore keeps it counted, and no caller adds up sizes.
- **The join itself is unchanged.** Before a pass, the spilled flows whose fingerprints match are copied into ordinary runs. A
  joiner that has spilled nothing takes the former path.
- **Input is spilled as it arrives,** in pieces by partition. Fetching it once per pass would make the holders hash it as often.
- **A spilled run keeps its own class names,** so merging or compacting the class table rewrites no file.
- **The former passes remain** for a disk that is full or failing, since processing is what frees a disk. A load now checks that quota after each part.
- **No format changed.** A checkpoint re-encodes the spilled flows. Flows of 20 bytes would change only `Flow::take_from` and the fingerprint column.

## Measurements

`quick` builds, three nodes on one core, 31,250 flows/s and a tenfold flood for 600 s, on a machine with a load average of about 45.
Each row is one run, and every report was exact. The disk budget of 12 GB made the nodes compress their checkpoints. The driver was the
stress test's, except for the unanswered and the reclassified flood: those are from `scripts/measure_flood.py`, on four shared cores
and without a disk budget.

| flood | budget, MiB | kills | peak RSS, MiB | CPU-s per node | report after its watermark, s |
|---|---|---|---|---|---|
| answered, one node down for 15 s at 320 s | 16,384 | | 2,670 | 57, 54, 50 | 1.7 |
| the same | 512 | 0 | 515 | 69, 69, 62 | 3.0 |
| unanswered, with that restart at 300 s | 16,384 | | 850 | 29, 22, 25 | 1.1 |
| the same | 512 | 0 | 531 | 38, 33, 34 | 2.2 |
| answered for 300 s, reclassified at 240 s by a rule that changes no flow | 16,384 | | 3,009 | 35, 34, 36 | 1.1 |
| the same | 512 | 0 | 542 | 56, 63, 55 | 9.0 |
| answered, with hot keys and late records | 512 | 0 | 526 | 117, 103, 104 | **31.5** |

The last row misses the target of 30 s. Its corrections took 30 s each, so version 1 came at the end of its wait for them. The
shared disk became full at that time, which also delayed saves by up to 25 s. It has no control, so the share of spilling in that is unknown. A correction of a few keys filters
the whole checkpoint, which is the likely cost. [live-flow-format.md](live-flow-format.md) has the later measurements.

Without a flood, two nodes took 7.14, 6.77 and 7.03 CPU-seconds for 9 million flows, and those of 0.4.0 beside them 7.24, 6.78 and 6.70
(`scripts/measure_live.py`). That is -1 to +5%, within the noise of this machine.

`faults/limits/test_flood_memory.py` has 6 million flows on two nodes with 128 MiB. Its peak anonymous memory:

| | 0.4.0 | now |
|---|---|---|
| during the flood and its checkpoints | 281 to 284 | 128 to 148 |
| after a restart | 202 to 292 | 106 to 134 |
| while a rule relabels every flow | 275 | 129 to 132 |
| after a restart without a usable disk, with 192 MiB | 319 | 189 |

## What failed, and wrong guesses

- **Spilling the live flows alone** was the first plan. The slice, its lookahead and the prefetch take 570 MB without any flow.
- **A pool of half the budget** gave 166 MiB at a budget of 128. The program, one chunk and the parts in transit do not scale, so 160 MiB are subtracted first.
- **Reserving a page when it is parsed is too late.** A new owner starts all reads of a prefetched step at once, and their pages queued
  behind the holder's hashing: 565 MiB. With two reads per stream, the same phase stayed under 460 in the samples.
- **Returning free memory is no substitute.** Near the budget it freed 0 to 170 MB at a time, but nothing during that queue.
- **The scaled-down test reached 181 MiB on a saturated machine,** against its limit of 170. Parts of 8 MiB are large for a budget
  of 128, and a release gave up silently if the heap was busy. Parts now follow a budget under 512 MiB, and a release waits for the heap.
  Most of the excess came from the threads, though: 16 instead of 2 added 30 to 50 MiB. A node now has at most one per 32 MiB of its budget.
- **A quota for a correction's differing keys** would have needed 128 passes over the log for a rule that relabels the flood. The patch is
  now stored for some partitions at a time, from one join.

## What remains

- One partition's records of a slice and its lookahead are joined in memory (K37).
- Without a usable disk, T3 remains, and a snapshot can exceed the budget.
- A filtered stage holds up to a million keys per owner, whatever the budget. With a join window over 30 s, a stage that is shorter
  than it loads all keys of the previous patch.
- Spill files were read from the page cache. A cold disk was not measured, nor a real OOM killer.
