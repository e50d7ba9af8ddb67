# N759: with repeated starts, a missing file that is sent with its series leaves wrong intervals

- **Found by.** The model tester of the fixes of files.
- **Symptom.** The next interval is measured with 550,000 of 600,000 bytes, without a mark. 0.3.0 passes the cases with a withdrawal.
- **Cause.** Probably the first delta after the gap was spread over the missing file's time, and is not reported as displaced when that file lifts the mark (read, not run).
- **Still open.** No fix was attempted, for lack of time.
- **Test.** `faults/files/test_resent_repeated_starts_after_gap.py`.
