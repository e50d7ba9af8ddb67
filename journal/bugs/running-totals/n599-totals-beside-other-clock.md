# N599: a slow router lost new running totals after a move to a new spool

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 60 flows counted 0 bytes, in partial intervals.
- **Cause.** The fix of N480 took its bound from all sessions, also those with only deltas.
- **Fix.** Only sessions with running totals set it.
- **Cost.** None.
- **Test.** `faults/live/test_totals_beside_other_clock.py`.
