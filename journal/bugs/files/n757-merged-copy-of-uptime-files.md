# N757: a merged copy of uptime files counts twice if their boot time came late

- **Found by.** The model tester of the fixes of files.
- **Symptom.** 386,000 bytes for 356,000, without a mark. 0.3.0 has it too.
- **Cause.** The saved records were dated by their export, and those of the copy by the boot time (read, not run).
- **Still open.** No fix was attempted, for lack of time.
- **Test.** `faults/files/test_resent_uptimes_of_late_series.py`.
