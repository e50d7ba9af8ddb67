# Disputes

## Problem

A peer's invoice was 3% above the statement, and nothing showed why.

## Attribution

A percentile is not linear, so the causes have no independent shares. An average over all 24 orders of the four causes would be
symmetric, but a peer could not recompute it. They are applied in one fixed order, and each step is a curve that can be
exported.

The danger is to explain too much:

- Dividing the total difference by the packets explains any overcharge as framing. The fit compares framing with a constant
  factor, which differ wherever the packet size varies. In the test, an invoice of 1.03 times our rates gets no cause, and 3.0%
  stays unexplained. Where both fit, a note says so.
- Traffic repeats daily, so many shifts nearly fit. The search stops at 14 hours, and a shift or a swap of the directions must
  remove a tenth of the error.
- One of five direction rules is always nearest to an invoice. It counts only within 0.1%.

In the demo, framing explains 3.745%, and the shift and the missing day less than 0.001% each. They are named because they were
detected, not because they moved the percentile.

## Import

Polls that are off the 5-minute grid could be divided between two intervals, but that flattens the peaks that the peer bills.
Each goes to the nearest interval.

Three samples were saved again in 151 variations. That found one silent error: cells were grouped into rows by the CSV reader's
line number, which lags by one with CRLF, so the first sample merged into the header. With CR alone, the whole file was one row.

In a workbook, a month of rates became text, because their sum has more than 15 digits. Nobody sums rates, so they now stay
numbers.

## Units and counters

The first import searched a column's name for substrings, so `KBytes/s` was bytes per second, `Bps` was bits, and
`rate(ifHCInOctets[5m])` was a counter. The name is now split into tokens, and has to give one unit, one time base and no other
factor. Applying IEEE 1541 to everything was rejected: capitalizing `in_bps` gives `In_Bps`, and iperf's `MBytes` is 2^20 bytes, an
error of 4.9% in a dispute about 3%. Such names are refused, and `--unit` has every reading.

A counter's width came from the value before each decrease, which made a 64-bit counter's reset from 3,000,000,000 a wrap. It now
comes from the name or the whole column. Even a true Counter32 can be reset, so a wrap has to be plausible beside the column's
rises. Several wraps between two polls leave no trace in the file; only our own rates show that they must have occurred.

## Bounded work

A limit on a workbook's unpacked size bounded nothing, because calamine copies the target of each reference:

| reference | cost before | bound now |
|---|---|---|
| 200,000 cells share a string of 32 MiB | 6.7 TB copied | 512 bytes per cell, 32 MiB in all |
| many sheets name one part | the part is parsed for each | the archive is repacked uncompressed, and may be read about once |
| many styles name one long number format | a copy for each | styles times the longest text, checked before calamine opens the file |
