# N756: a late file does not lift its mark after a withdrawal of other intervals

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Exact intervals stay partial, and the gap is counted twice. 0.3.0 lifts the mark.
- **Cause.** Not established. Probably the state of resent files reports the gap again.
- **Still open.** No fix was attempted, for lack of time.
- **Test.** `faults/files/test_late_file_before_withdrawal.py`.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
