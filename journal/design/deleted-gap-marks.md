# Deleting the taps' gap marks

## The problem

After the [proof](completeness-proof.md), a tap still marked missing messages itself, with one list of gaps for each route and each pair of routes. Those marks
were the remaining false ones: 451 of 10,000 declared seeds of the input model (I2), and K65, N681, N756, N771 and half of N269.
[Evidence before the upgrade](evidence-before-upgrade.md) removed the last reason to keep them.

**The rule: a tap counts missing messages, and only the proof marks them.**

| lines in `src/` | 0.4.0 | before this change | after it |
|---|---|---|---|
| `splitpath-netflow` | 22,697 | 25,231 | 23,978 |
| `splitpath-source` | 19,991 | 21,355 | 21,326 |

Deleted: `live_gaps`, `input_transitions`, `address_change`, the restarts and all marks of `file_gaps` (now `file_messages`), the marks of `succession`, `reported_gaps`,
resumptions and listening gaps, and the detection of two routers in files. `removed_marks.rs` has the frozen types, so the state of 0.4.0 opens. Its open marks stay.
The design had estimated 3,400 lines for both sides of stage 3. The table under "What stays" has the difference.

With the later rules and the work on speed, the crates of 0.5.0 have 25,581 and 22,522 lines, and `splitpath-proof` has 4,535. So the input side has grown by a fifth since 0.4.0.

## The counters

Reports and `status` give `sequence_gaps`, `lost_records` and `listening_gaps`, and every row with such a counter implies a mark.

| option | why not |
|---|---|
| Only in `status` | a statement would lose the size of its losses |
| The coordinator derives them from the runs | it does not know what an exporter's numbers count |
| A new kind of row | a new batch format, and a rule in every reader |
| **The row, and a second one that cancels its mark. A version states the counters only in an interval that is marked** | chosen |

A gap that is partly filled keeps its first size. A gap between two files that come out of order, or between files and live input, has a mark and no counter.

## What the proof lacked

The input model found no wrong interval after the deletion, in 600 seeds. The fault cases found five kinds that only the old marks had caught.

| input | now |
|---|---|
| The first running total after a gap spreads the missing bytes over the time after it | `MessageRange::continuation_ms` extends the gap |
| A tap crashes, starts again, hears nothing, and stops in order. `--until` then closed the stream | `Closure::Interrupted` |
| A router changes its address during a gap, and its totals count again. The assumed timeout covered only the new session, so any declaration confirmed it | it covers the time since the earlier session began |
| `convert` refused a series by its marks | it runs the coverage function |
| A message arrives after a later total of its flows. The old mark merely stayed | the tap marks that gap for good. This one came from reading the code |

The full test run found three more:

| input | now |
|---|---|
| A file with a gap is sent after an upgrade, for a time before it. The proof ignored every end before the upgrade | it ignores only a gap that reaches the upgrade. That can be a false mark (I10) |
| The records' clock is over a minute ahead of the export time, so the proof marked the wrong time | the tap marks that gap for good |
| A tap with `--until` in the past closed its streams before it reported its downtime | `Closure::Interrupted` reopens them |

## What stays

| heuristic | what the proof cannot see |
|---|---|
| The silences in `coverage/`, if one of the inputs has nfdump's rows | rows have no numbers. Deleting them for a change from a socket to rows left `test_silence_that_begins_near_change_is_marked` with half the bytes |
| The mark at a takeover without a common message | another destination's numbers can continue the saved ones by chance (`test_standby_numbering.py`) |
| Listening gaps and interruptions of text and of constant numbers | they have no numbers |
| `unscaled_predecessors`, the rest of `succession` | a rate that only the replacing session announces. An assumption could not be retracted if the old session continues |
| `late_interims`, 143 lines | a late file fills its gap, which lifts the gap's mark. But the record after that gap was saved with the time of both, and need not have looked cold. Only a comparison of records shows that. Without it, 7 cases of `faults/files` had wrong measured intervals |
| `rate_history`, 125 lines | it makes no mark. It produces the proof's input: the assumption that an overdue or replaced rate still held. Sequence numbers say nothing about rates |
| `reported_gaps`, `file_messages` | they have no marks now. They tell a late message from a repeated one, and let a standby forward it |

Undeclared seed 57 is now wrong without a mark, and is listed under I1. Its live input has too few totals in element 1 for their detection, and a
false gap between two files had covered that time by chance.

N682 and N738 were ambiguous input, and pass with `numbering` declared. N774 is a mark of `late_interims`, and remains.

Not timed: each message now also reads its session's continuation time.
