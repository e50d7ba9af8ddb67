# S14: a follower that could not store reports raised no alarm

Found by the model tester of storage.

- **Symptom.** `status` stayed clean.
- **Cause.** It asked one node.
- **Fix.** It asks all, and names the node.
- **Cost.** One small request to each node.
- **Test.** `test_node_that_cannot_store_reports_raises_alarm`.
