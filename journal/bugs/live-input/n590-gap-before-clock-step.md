# N590: a loss just before a clock step left its interval measured

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 520,000 of 600,000 bytes.
- **Cause.** The fix of G5 marked only times of the new clock.
- **Fix.** The same duration is marked on the old clock.
- **Cost.** A late datagram does not lift that mark.
- **Test.** `faults/live/test_gap_before_clock_step.py`.
