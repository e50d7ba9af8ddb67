# N183: a late datagram lifted its mark although its records were overtaken

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 4,500 and 54,500 bytes for 54,000 and 5,000, complete.
- **Cause.** The fix of L15 checked only running totals.
- **Fix.** Overtaken updates and interim deltas keep the mark too, and mark their own times.
- **Cost.** None besides the marks.
- **Test.** `faults/live/test_lifted_marks.py`.
