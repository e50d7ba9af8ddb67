# N731: a rate without a steady period ended or changed without a mark

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Measured intervals had 60,000,000 bytes for 6,000,000.
- **Cause.** The fix of [N630](n630-rate-expires-early.md) required two equal gaps of over 2 s. Options that are repeated by a packet count have none.
- **Fix.** Any repetition shows a period again.
- **Cost.** The false marks of N630 are back.
- **Test.** `faults/live/test_irregular_rate_announcements.py`.
