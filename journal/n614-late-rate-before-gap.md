# N614: a late file's rate does not reach the files after a missing one

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Those files stay unscaled and unmarked.
- **Cause.** Only the file that continues the late one's sequence is compared with its rate (read, not run).
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/files/test_late_rate_before_gap.py`, which fails.
