# File input: watermarks, resumption and parsing

Figures are ns per record from the example `measure_input`; block-format.md describes the method and its noise.

## Exact watermarks for rows in any order

| option | cost | outcome |
|---|---|---|
| one watermark at the end | none | no hour is published, and no log expires, until the last row |
| external sort | disk as large as the input | not built |
| **a first pass over `start`** | 38 for CSV, 69 for JSON Lines, 1 for a trace | at most 4,096 suffix minima per file |

The first pass began as the full row splitter. Reading only the one field took JSON from 244 to 71, but CSV only from 61
to 54, although its instructions fell from 553 to about 230: a third of the pass is the kernel's copy from the page
cache. A compressed file is decompressed twice (gzip 112 each time, zstd 63). A trace stores each frame's earliest start,
so its first pass seeks from header to header.

The first version let the watermark rise to the next unread start. A last row with a mistyped year would have closed
every hour before the tap found it invalid. The watermark now never passes the latest validated start.

`--single-pass` is the first option. tap-speed.md says when it pays.

## The position

This is the design of a523f5e. [repeated-input.md](repeated-input.md) describes what replaced it.

It travels in every batch, so it must be small. A file index and offset cannot recognise a later command, and a list of
all files grows without bound. We keep the length and XXH3 digest of the saved part of the last 128 files (under 4 KiB),
one digest for the files that the latest command completed, and one time for everything older. Where that cannot
decide, the tap refuses. Two ways to save a wrong number silently were found by review and closed: a last row that was
cut off in its last number and completed later, and a damaged archive whose rows come before its checksum.

An audit then found two ways to count a file twice. A copy took over its original's entry, so the original was unknown
once the copy had grown; a copy now gets its own entry. And a copy was compared only with files outside the command, so
`*.csv*` sent a saved file's gzip copy; it is now compared with all files of earlier commands. The same audit closed every
later hour of a tap with one valid record dated 2072, so the default watermark now ignores starts over 31 days ahead.

## Parsers

These are the portable parsers. tap-speed.md covers the vector paths.

The `csv` crate was measured earlier at 9M rows/s before field parsing, which alone is the whole budget of 120 ns, so
the splitter is our own: SIMD masks per 64 bytes, and word-at-a-time parsers for numbers, addresses and keywords. Each
falls back to the standard library or jiff, and property tests compare the two paths. Parsing takes about 1,900
instructions: 99 ns per record in the system profile, and 120 to 132 with the kernel's read. The profile is flat, and
about a sixth of it is bounds checks. Fully quoted rows take the general path (318).

JSON Lines compares the text between values with that of earlier objects instead of parsing keys (265 for 16 keys).
RFC 3339 times cache each minute's start, and cost 5 to 10 more than integers. One bug came from having two paths: a
string that ended beyond the read window went to serde_json, which rejects control bytes, so bad evidence could reject a
record depending on its offset. The tests now feed every sample one byte at a time.

The binary trace could have held finished blocks, which a tap would only forward. That would move cutting, pairing and
encoding out of the timed run, so it holds plain records in their original order (57 bytes and 15 ns each).

## A regression without AVX-512

Without AVX-512, a CSV replay of 42.5M records rose from 29.6 CPU-seconds at a523f5e to 35.4, about 135 ns per record.
Only the vector parser had a `decode_run`, so each portable row went through the link decoder and the row limiter twice
(an empty run, then the unit), and its record through two dynamic outputs. The portable CSV parser now has its own loop.

Parsing and pushing one of 24 files of a 2M-flow trace, in alternating runs (quick profile, AVX-512 disabled, busy machine):

| run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| one call per row | 390 | 432 | 407 | 400 | 389 |
| **one call per run** | 339 | 353 | 347 | 344 | 331 |

That recovers about 60 ns. The full replay was not timed again, and the rest is not attributed: the ledger's record
digests are one new cost that remains. Portable JSON Lines was not changed.

The single portable SIMD parser, which would replace both paths, is not written yet. The next step is to port the vector
reader's row groups and attribute cache to `wide`, and to time them against this loop on a CPU without AVX-512.

## Ordinary files

296 variants of five samples (CSV with both time forms, JSON Lines, nfdump's CSV and JSON) and 29 of a rule file were
written as spreadsheets and editors save them. None was misread, before or after the vector paths. Two ordinary forms are refused with their cause: numbers
in exponent notation, on purpose, since a spreadsheet has usually rounded them; and an nfdump footer with reordered columns.
