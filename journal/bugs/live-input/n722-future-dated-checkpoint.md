# N722: one checkpoint with a future date stopped the expiry of the log

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** After one clock had been fast during another node's restart, the floor stood still.
- **Cause.** Since the fix of N651, such a clock dates checkpoints. Thinning took the negative distance to later ones for zero, and
  so dropped each of them before it could expire.
- **Fix.** Thinning uses the absolute distance.
- **Cost.** Needs cluster version 4, since all nodes must drop the same checkpoints.
- **Test.** `faults/recovery/test_expiry_after_fast_clock.py`.
