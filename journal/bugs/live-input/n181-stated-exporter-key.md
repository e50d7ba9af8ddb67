# N181: a total with element 130 counted twice when its sender changed

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 10,000 bytes for 5,000 in measured intervals.
- **Cause.** The key from the fix of M6 depended on whether the stated address was the sender's.
- **Fix.** The key has the stated address. If that changes with the sender, the total moves to its new key.
- **Cost.** None besides the marks.
- **Test.** `faults/live/test_lifted_marks.py`.
