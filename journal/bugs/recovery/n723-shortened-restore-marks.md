# N723: two slow clocks and a restart erased the marks of a restore

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** An hour with a third of its bytes was complete, and had version 1 a second time.
- **Cause.** The fix of N691 shortened the marks to the cluster's clock. Only the restored node's process could extend them again.
- **Fix.** That part is undone: the time of a recovery only moves forward.
- **Cost.** N691 is open again. A fast clock on the restored node gives false marks, which is less harmful than an unmarked loss.
- **Test.** `faults/recovery/test_restart_after_slow_majority.py`.
