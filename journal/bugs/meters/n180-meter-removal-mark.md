# N180: the first 2 s after a meter's removal were lost without a mark

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 298,000 of 300,000 bytes, complete.
- **Cause.** Those copies are dropped as matched. The fix of K59 removed the mark that had covered them.
- **Fix.** Restoring held copies marks the time of the removal.
- **Cost.** None besides the marks.
- **Test.** `faults/live/test_lifted_marks.py`.
