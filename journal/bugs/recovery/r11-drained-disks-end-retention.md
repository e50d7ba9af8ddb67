# R11: full file systems on drained nodes deleted the log

- **Found by.** The model tester of recovery.
- **Symptom.** 51,000 bytes stayed one-sided, although the active nodes were almost empty.
- **Cause.** Draining nodes counted for the disk budget.
- **Fix.** They count only if the active nodes that are up cannot hold two copies.
- **Cost.** None.
- **Test.** `test_drained_nodes_do_not_shorten_retention`.
