# N94: a small node grew to 160% of its disk budget

- **Found by.** The model tester of the fixes of the engine.
- **Symptom.** Two of five nodes with a budget of 32 MiB grew to over 50 MB.
- **Cause.** While the floor is the only checkpoint, a full node still accepts the slowest tap. Since the fix of
  [K55](../corrections/k55-small-disks-end-retention.md), a small node no longer caused a second checkpoint.
- **Fix.** Such a node above 70% makes a checkpoint due if there is only one. It then refuses batches, and taps turn to the
  others.
- **Cost.** One checkpoint. Input that no step can process yet can still exceed the budget.
- **Test.** `faults/known/test_small_disk_budget.py`.
