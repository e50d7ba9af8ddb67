# N21: a forced removal ended the quorum

- **Found by.** The model tester of operations.
- **Symptom.** With one of three voters down, `nodes remove --force` of a drained or vote-only node stopped the cluster for good.
- **Cause.** The node was removed, and exited, while it still voted. The change of voters could not commit without it.
- **Fix.** The command first takes the votes of running nodes, and removes them only once that change is committed.
- **Cost.** It is refused, or waits, while the remaining voters lack a majority.
- **Test.** `test_forced_removal_keeps_quorum`.
