# P18: short polls and the repeated hour of a peer's file were misread

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Byte counts of jittered 30 s polls were 3.4% high. A missed poll misplaced the repeated hour.
- **Cause.** The poll interval was the lower quartile of the steps. The repeated hour was found by the minutes seen.
- **Fix.** The interval is the mean of the regular steps. Ordered local times change their offset where they go back.
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_poll_times.py`.
