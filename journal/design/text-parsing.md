# Text parsing on portable vector instructions

## Problem

The fast parser of 0.2.0 used AVX-512 byte permutations, so Zen 3 and ARM hosts ran the scalar one, which took about 1.7
times as long. A literal port to `fearless_simd` was 17% slower than the scalar parser with AVX2, because permutations
of 64 bytes are emulated. The former code is in `experiments/text-avx512`.

## Decision

Parse by column, not by row. The reader copies 8 KiB of whole lines, lists the separators as 16-bit offsets, and runs one
loop per column with no operation wider than a 16-byte shuffle. A row with any unusual value goes to the scalar parser,
which alone reports errors. Only the listing of separators has two forms.

Instructions per row with AVX2, by callgrind, on rows of 115 bytes with a quarter of IPv6:

| stage | first version | with the next two changes |
|---|---|---|
| separators and rows | 235 | 178 |
| integers, addresses and the server name | 347 | 342, with validation |
| attributes | 112, and their look-up in the next stage | 158, with their look-up |
| building and pushing the record, with its digest | 441 | 339 |

| change | gain alone |
|---|---|
| count terminators and quotes in the pass that finds separators | 57 instructions |
| validate by column, and tally a group's times at once | about 60 instructions |
| byte compression for the separators, with AVX-512 | 10 ns of 60 in the first pass |
| `twox-hash` for the file's digest, which selects AVX2 at run time | half of the hashing, 0.4% of a binary replay |
| attributes in fixed 32-byte spans, and a bit set of the IPv6 rows | 2 to 4% of parsing and pushing |

Nanoseconds per record, with the binaries sharing one CPU of a busy Zen 5 guest, on three CPUs:

| parser | first pass | parsing and pushing |
|---|---|---|
| former, AVX-512 | 67, 57, 64 | 208, 190, 207 |
| this one, AVX-512 | 47, 42, 49 | 212, 195, 208 |
| this one, AVX2 | 58, 53, 62 | 228, 207, 224 |

### JSON Lines and quoted CSV

With AVX-512, both at first took 1.3 to 1.5 times as long as before, because the former code handled all fields of a row
in one vector. Nanoseconds per record on 600,000 rows, before and after each change, in three runs that shared a CPU:

| change | stage | before | after |
|---|---|---|---|
| a trie of the text around JSON values, instead of a hash and a parse of each member; empty members omitted | parsing and pushing | 601, 563, 507 | 483, 452, 404 |
| the same, with all members and spaces | parsing and pushing | 640, 653, 544 | 488, 489, 409 |
| the first pass over JSON Lines uses the vector path, which it had never done; empty members omitted | first pass | 323, 344, 369 | 213, 217, 233 |
| the same, with all members and spaces | first pass | 380, 475, 308 | 208, 223, 172 |
| quotes are removed in a loop without conditions | both passes of fully quoted CSV | 586, 492, 476 | 513, 428, 412 |

A whole replay of those files, beside 0.2.0 with AVX-512, then took 0.97, 0.86 and 0.87 CPU-seconds against 0.97, 0.91 and 0.87
for JSON Lines, and 0.83, 0.86 and 0.99 against 0.81, 0.77 and 0.83 for quoted CSV. That includes starting two nodes.

A member still takes about 11 ns, in both passes. The next step is to compare a column of members at once where all lines have one layout.

## What did not help

- Batches of 49,152 to 400,000 records: a replay's CPU time varied by 4%, and the present size was the best.
- A profile suggested that stores to computed addresses stalled later loads. A microbenchmark showed that the host does
  speculate past them (1.25 against 1.59 ns), and removing them gave only the last gain above.
- Transparent huge pages: 23.0 to 25.8 CPU-seconds against 24.0 to 26.6.

## The whole replay

**The targets of 1.8 times 0.2.0 from CSV and 1.5 times 0.1.0 from the binary trace are missed.** With the first version
of this parser, 20M flows on four nodes took 27.9 CPU-seconds from CSV against 34.0 for 0.2.0, on an idle Zen 3.

The taps are 45% of a CSV replay and 36% of a binary one, so even free taps would only just reach the target. Of the
whole CSV replay, parsing and pushing are 19%, block encoding 8%, page faults and their release 3.5% in the taps and
3.6% in the nodes, and reading the files 3.6%. No other function of a tap exceeds 2%.

The largest remaining factor is the number of busy virtual CPUs. The same binary, in the `quick` profile, on an idle guest:

| CPUs allowed | CSV: CPU-seconds | wall seconds | binary trace: CPU-seconds |
|---|---|---|---|
| 32 | 26.6, 24.1, 24.0 | 2.8 | 20.4, 19.8, 19.9 |
| 8 | 18.2, 20.5, 20.0 | 3.6 | 17.0, 16.4, 17.7 |
| 4 | 18.4, 19.1, 18.7 | 5.5 | |

`replay` does not limit itself, because its user waits for the wall time. Next: reuse the payload buffers of saved
batches, which cause two fifths of all page faults, and hand the parser's columns to the block writer.
