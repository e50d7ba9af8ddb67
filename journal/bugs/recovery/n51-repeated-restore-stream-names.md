# N51: two restores of one backup used the same stream names

**Found by.** The model tester of the recovery fixes.

**Symptom.** A file of 120,000 bytes exited 0, and the hour had 120 bytes.

**Cause.** Within 12 days of an earlier recovery, the constant step exceeded the Unix time.

**Fix.** The step then also grows with the clock.

**Cost.** None.

**Test.** `faults/storage/test_repeated_recovery_streams.py`.
