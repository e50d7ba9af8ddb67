# Moving records

## Problem
Two links were swapped, or their directions. A UDP tap has no file to send again, so a withdrawal only loses the time. The result must equal
that of a cluster that got the records on the other link, 35 days back too, and must compose with every other correction.

## Options
| option | outcome |
|---|---|
| Withdraw, and let a node send the records again as the other tap | Not built. It is two corrections with a wrong version between them, and a crash between them loses the records. It copies the log (170 GB per link and day at full load), and a node would write a tap's stream |
| Exchange the cells of the two links in the reports | Not built. `split_bytes`, `reverse-link` and the remote AS depend on the link and the direction. A later correction would subtract cells under the old link |
| **A withdrawal with a destination** | Kept. No batch changes. A block's link is a function of the control state, as its status already was, so replays, late records, failovers and restores need no code |

`Withdrawals::trace_block` applies the entries in order. A block that has moved precedes all later entries, so those need no batch counts of foreign streams.
A swap is two entries with one id, of which a block takes at most one. A read carries the resulting link and orientation, and the holder puts them into
the dictionary of its frame, once per distinct attribute value. The correction reads the same blocks on both sides, under two attributions.

The live track reads attributions too. Limiting a move to counted time would not have saved that, because a replay reads such time again.

## The proof of completeness
| option | outcome |
|---|---|
| Copy the source's marks | Wrong for the main case. Two misdirected exports give each link a gap and a silent exporter, and both would stay partial for ever |
| Keep a copy of the source's proof, and evaluate it for the destination | The same, and the state grows with each move |
| **Hand over the message ranges** | Kept. They fill the destination's gaps, and its own rules find what is missing |

Three things would be hidden by the ranges alone, and get marks: a gap just before the first moved message; a gap of the source that the destination's
copy of the same export fills; and the silence of a second exporter of the source. A message with records outside the range counts as missing there.
The proofs of two links meet at each move, so both are read up to it first. That is why a move takes only confirmed batches, where a withdrawal takes every held one:
the last batch of a killed tap may never become readable.

## The ledger
Only taps decode its pages, and their entries count withdrawals of their own tap. So no entry is copied. The destination's ledger gets the range, and its tap compares files
with the source's batches, of which a node returns only the moved blocks. Past retention that range is unidentified, and files for it are refused.

## What the tests found
- A tap's view of the control state had only its own streams. The comparison found no moved record, and counted a file twice.
- A withdrawal of the last run of a stream left the run before the gap closed by `--until`, which lifted the gap's marks. The bug was older than moves.
