# E7: after 17 corrections, the log outlived its period

- **Found by.** The model tester of the engine.
- **Symptom.** The floor had not moved after 1.38 periods.
- **Cause.** All checkpoints with over 16 patches were dropped at once, so the floor had none to move to.
- **Fix.** They are kept while their patches have at most 8,192 blobs together. Beyond that, the most closely spaced go first.
- **Cost.** Those references in the control state. It applies from cluster version 4 on.
- **Test.** `test_floor_advances_after_reclassifications`.
