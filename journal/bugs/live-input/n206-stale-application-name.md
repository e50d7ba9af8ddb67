# N206: a checkpoint replaced a newer application name

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 100,000 bytes had the label of the old name.
- **Cause.** The names of the [checkpoint](k15-application-names.md) belong to no position, and replaced the standby's.
- **Fix.** They only add the ids that the standby lacks.
- **Cost.** A standby that misses a renaming keeps the old name until the next announcement, as in 0.3.0.
- **Test.** `faults/live/test_followed_state.py`.
