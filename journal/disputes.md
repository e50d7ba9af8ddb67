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
