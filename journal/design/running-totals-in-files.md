# Running totals in files that are sent again

## Problem

A file's records are compared with the log, which assumes that the same bytes give the same records. Running totals and sampled
counters depend on the decoder's state. The ledger keeps two states: `current`, and `resent` for files whose totals `current` has
already counted. The simulator and a property test showed these faults:

| input | result |
|---|---|
| A file repeats the last messages of the previous one | Its numbers went back, so it began a session without the sampling rate. After 35 minutes of export its records had other bytes, and counted twice |
| The same, with totals | Each repeated total became a record of 0 bytes. Those caused a refusal, or moved the watermark past the next file |
| A merged file after a withdrawal | `current` had counted its totals, so the command succeeded without sending them |
| A withdrawn file without the one before it | Its first totals counted whole, as estimates, inside the file's time |
| A crash between a file's last batch and its commit | The rerun read the file with `resent`, so `current` never had it, and the next totals included its bytes |
| An interrupted file, and then the next one | The same, for the part that was saved |

## Options

- **Subtract the flow's saved bytes from the total** (not built). It needs no second state, but fails past retention, and for a hot key
  whose flows overlap.
- **Keep an empty record for each repeated total**, so that record indexes do not depend on the state. Built and dropped: its start is
  its end, which is wrong for the watermark, and the file's ledger entry then claimed records that it did not have.
- **Decide by times whether a file continues `resent`.** Built and dropped. A repeated total shows only its end, so consecutive files
  looked unrelated, and with enough slack for that, a skipped file went unnoticed and counted twice. 7 of 1,500 seeds failed.
- **Refuse any resent piece that overlaps a saved one of its key**, as before. Hot keys are refused without need.
- **Kept: decide by sequence numbers.** `resent` lists the messages that it has had. A repeated total in such a message is saved, and
  gives no record. One in any other message starts `resent` anew, as does the first repeat after a withdrawal. Unknown bytes can only
  precede the last message that lacked its predecessor, so only the pieces before that time are checked for overlap. A resent file is
  also decoded with `current`, unless it is older than the files of that state.

That narrower check missed the reverse case in 2 of 1,300 seeds: after a restore, a total was saved whole because its predecessors were
lost, and those then came again. Such a total is now refused while an earlier file has its time, and a resent piece that begins or ends with
an overlapping saved one is refused at any time.

## False refusals of a complete series

The input model had one in 79 of 10,000 declared seeds, mostly after a withdrawal. Each row is one build, on the same seeds.

| cause | rule | seeds left |
|---|---|---|
| The unknown time began at the first repeated total, and covered the whole file if its first message preceded its first record. That test was meant for a header clock that is behind | It is set only by an increase that begins before the first of its domain's consecutive messages. The lead of a record over its header corrects the clock | |
| `resent` skipped a file without records, or with only saved ones, and then lacked the next file's predecessor | It follows each file with only repeated messages that precedes changed time | |
| After another withdrawal, the first file of the new series continued the totals of the old one, if it repeated none | A state without messages since the withdrawal serves only later files | 8 |
| With `own-records`, a template has the number of the message before it, and so broke the range | Equal numbers are ordered by their export time | |
| Overlapping files have a range each, so no single range had all messages of a file | Ranges that overlap are chained | |
| Repeated deltas were taken for a new series | A file continues `resent` unless one of its messages is detached from those it has had | 0 |

A wrong guess: that the single unknown time for all domains was the cause. It is now set so rarely that it could stay.

## Limits

A resent file is decoded two or three more times. A flow that lasts for days needs all its files again, or a withdrawal of that
time. If a file is saved but not committed, and the command is never repeated, the next file has a sequence gap, which marks the
bytes that count twice.
