# N110: a short withdrawal ends while its cancellation waits for the live tap

**Found by.** The model tester of recovery, whose test of R3 showed it.

**Symptom.** `corrections cancel` failed with "the correction has already ended". The reports were right.

**Cause.** The fix of N70 first waits for two batches of the live tap, and the correction goes on meanwhile.

**Fix.** The correction waits while its cancellation is prepared: see [N70](n70-cancellation-with-unsaved-input.md).

**Cost.** A refused cancellation delays the withdrawal by its own duration.

**Test.** `faults/recovery/test_cancel_live_history.py` and `faults/engine/test_cancel_with_backlog.py`.
