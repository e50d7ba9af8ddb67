# N736: a right merge behind NAT is undone if all samples are long flows

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** After 10 minutes, partial intervals have 4,200,000 bytes for 2,100,000.
- **Cause.** The fix of [N350](n350-opposite-two-way-meters.md) confirms a merge only with 64 samples of each class. Long flows have no exact copies if the meters' timers differ.
- **Still open.** That fix stays, because its bug lost bytes without a mark. Comparing more records, or only remote endpoints and rates, would also confirm more chance merges (read, not run).
- **Test.** `faults/live/test_merge_with_unequal_timers.py`.
