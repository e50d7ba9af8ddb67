# N782: a late file leaves wrong intervals unmarked if a later flow has reused the key

- **Found by.** The model tester of the final code.
- **Symptom.** Measured intervals were up to 11% off, with a right total. This reproduces N253, and 0.3.0 has it too.
- **Cause.** The table holds only the key's newest flow, so the fix of N759 does not see that the late delta was overtaken (read, not
  traced).
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/files/test_late_deltas_of_reused_key.py`, which fails.
