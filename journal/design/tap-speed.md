# Tap speed: vector parsers and a branch-free builder

## Problem

In `splitpath replay --nodes 4` of the 20M-flow peer trace, the taps took more than half of the CPU from CSV, and 36% from
the binary trace. Their profile was flat: about 1,900 instructions to parse a row, and 500 to put a record into a batch.

## Method

AMD EPYC guests without hardware counters, whose cores are shared with other guests. One binary varied by a factor of two
within a minute, even in an otherwise idle guest, and taking the best of seven runs ranked variants wrongly. What worked:
**start all variants at once, pinned to one core, and compare their CPU times.** They then see the same neighbours, and
differences of 1% repeat. Figures are ns per record from the example `measure_input`, three such rounds, for both passes
over 1M rows of the busiest link and batch building.

## Each step alone

| step | CSV | kept |
|---|---|---|
| portable parser (with the final builder, for comparison) | 304, 306, 418 against 218, 203, 244 | as the fallback |
| AVX-512, one row at a time | 287, 280, 280 | |
| parse 32 rows ahead | 271, 265, 266 | yes |
| find the separators of 4 KiB at once; write addresses in place; `popcnt` | 235, 228, 229 | yes |
| builder: a ring of records, and loops without data-dependent branches | 238, 231, 232 | **no gain** alone |
| prefetch table slots when a record is pushed | 222, 216, 213 | yes |
| decode runs of records into a concrete sink, without two virtual calls per record | 213, 206, 210 | yes |

With 24 processes on 8 cores, where caches are cold more often, the last three steps took the binary trace from 155, 155,
147 to 141, 136, 112 (ring and prefetching) and 125, 114, 102 (runs). The ring also pairs more halves: 0.586 keys per
record against 0.606, which the nodes save. In the system profile, the taps went from 13.7 to 10.8 CPU-seconds for CSV
after the parser's gain, and from 9.5 to 7.1 for the trace. The parser alone took the whole replay from 41.6, 39.3, 38.7 to
26.8, 30.8, 32.4 CPU-seconds. Every report was exact.

JSON Lines: a line is compressed into its values, which are then parsed like a CSV row, and its skeleton of keys, which
selects the column order. 557, 572, 582 became 401, 406, 410. A third of the rest is the kernel's two copies.

**Attributes by spelling.** The seven columns of a row's attributes are gathered into one vector, which a hash table maps to
the parsed values and a key for the builder. Together with parsing both IPv4 addresses in one vector, and all integers in
another: 292, 285, 282 became 268, 260, 257 in a slower minute. We had expected three times that gain.

**One pass.** The first pass exists so that the watermark advances while a file is sent. `replay` gains nothing from that
unless its input is large. Whole replays, alternating, in CPU-seconds:

| | with the first pass | without |
|---|---|---|
| CSV | 28.9, 28.9, 25.8 | 26.2, 25.5, 24.3 |
| binary trace, whose first pass is free | 21.4, 21.8 | 20.7, 20.8 |

The nodes then start when the taps have finished, and keep the whole input on disk, so `replay` does this only up to 8 GiB
and `tap` only on request. Such a pass also uses larger batches. Four replays of the trace at once on 12 cores:

| records per batch | 65,536 | 131,072 | 262,144 | 524,288 |
|---|---|---|---|---|
| CPU-seconds | 21.2, 21.8, 21.6 | 21.2, 21.5, 21.4 | 20.6, 21.3, 20.2 | 20.6, 21.1, 21.8 |

We took 196,608, which stays below the nodes' size limit for any records.

**Why AVX-512 only.** `vpcompressb` and `vpermi2b` do in one instruction what needs tables and loops in AVX2, and servers
have had them since 2021. A second vector path would double the code that must agree with the portable one. The vector
code only supplies parsed values to the common `RecordParser`; every unusual value and every error takes the portable
path. Property tests and the `records` fuzz target compare the two. The first such test found an older bug: a row with
a stray quote that arrived in parts was rejected twice.

## Tried without enough gain

The patches in `experiments/tap-speed/` apply to "tap: add --single-pass, and use it in replays of up to 8 GiB".

| variant | result |
|---|---|
| integers and addresses in separate loops | 1% slower |
| read buffer of 32 KiB; of 256 KiB | 5% slower; equal |
| attribute cache of 4,096 slots; a second cache for long attributes | equal |
| a fast path into the builder without cold branches, with names left in the input (`keyed-runs.patch`) | 1% for CSV, 2% for the trace, for 300 more lines. The time moved to a chain of dependent loads: block, writer, attribute slot |
| reusing payload buffers (`payload-pool.patch`) | 12% fewer page faults in the taps, under 0.1 CPU-seconds |
| XXH3 with AVX2 from another crate | under 1% |
| LZ4 on no block; on every block, whole replay | 21.6, 20.8; 21.8, 22.1; as built 21.9, 21.2 |
| queueing empty names too, to avoid a branch | 1% slower |
| one cache line for an attribute key in all open blocks; groups of 2 KiB | 2% slower; 1% slower |
| name table of half the size | 1% faster, but more blocks then need LZ4 |

## Wrong guesses

- The first vector parser was expected to take 20 ns per row, and saved only a third of the time. A row is one long
  dependency chain, and each mispredicted branch behind it waited for all of it.
- Returning an `Endpoint` in a `Result` cost 29% of the row's finishing code: the address was stored in pieces and
  loaded whole, which defeats store forwarding.
- We blamed mispredicted branches for the builder's cost. Without them it was no faster, since 39% of pairing and 26% of
  name look-ups waited for one table slot each. A table of 128 KiB does not stay in L2 beside the streaming input.

## Distance to the roofline

On the 8-core guest, ns per record in the system profile:

| part | trace | CSV | estimated floor |
|---|---|---|---|
| kernel: reading the file, sending two copies, page faults | 42 | 53 | about the same, while bytes move this way |
| TLS, copies and digests | 20 | 20 | 15 |
| splitting and parsing, with the first pass | about 10 | about 80 | 10; 40 |
| staging, pairing, names and packing | about 80 | about 80 | 40, at 250 instructions and 2 per cycle |

That profile predates the attribute cache and the single pass, which together save about 35 for CSV. So a tap is within about 1.5 times
its floor, and its profile is flat. The next step would be to stage and pack columns with vector instructions, which needs
records in arrays from the parser on. A trace of finished blocks would cut a tap to a third, but only by moving pairing and
encoding out of the timed run, so it was not built.

## Other inputs

- **Start-up.** A tap with 19 records takes 10 ms. `replay --nodes 4` of it takes 1.0 s and 0.4 CPU-seconds, nearly all for
  the cluster. 5,000 files of 200 rows cost 60 µs each beyond their rows.
- **Shuffled rows** cannot be paired and have no time order: 21.5 bytes per record against 17.2 (46 per flow, above the
  target), and 1.2 to 1.4 times the tap's CPU. Sorting them first would cost more than it saves.
