# N497: moving two of five voters sometimes left no reachable leader

- **Found by.** The model tester of operations.
- **Symptom.** `status` said "node … is down" in 4 of 17 runs.
- **Cause.** Not traced. Probably a moved node led without polling itself, as in [N496](n496-forced-quorum-on-moved-node.md).
- **Fix.** Probably that one. After it, 20 of 20 runs of the tester's steps passed.
- **Cost.** None.
- **Test.** None of its own.
