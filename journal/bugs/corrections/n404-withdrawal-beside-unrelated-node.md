# N404: after one disk replacement, any stopped node prevents a failed tap's withdrawal

- **Found by.** The model tester of the repairs.
- **Symptom.** Of five nodes, one has a new disk, and its repair has finished. While a node outside the stream is down, `records withdraw` fails with "1 nodes that may store stream 0/0 do not respond".
- **Cause.** The fix of N223 polls all nodes, and still counts the former member as a missing copy.
- **Fix.** One response suffices from each pair of nodes that can have acknowledged a batch, because repair only adds copies.
  That also permits a withdrawal while a zone is down.
- **What remains.** As before N223, the command is refused while a second node of the stream is down, since those two may have
  had the last batch alone. The state does not record that repair has finished. Such a record was not tried: a removed node that is
  cut off together with the tap can still acknowledge batches, which a withdrawal would then miss. The case `node-of-stream` fails.
- **Test.** `faults/storage/test_withdrawal_beside_unrelated_node.py`.
- **Closed in 0.5.0, without a change.** A later fix of 0.4.0 made the leader seal a silent stream that has lost a node, and `status` counts a missing copy until then.
  That seal is the missing record. The case passed 20 of 20 runs on 0.4.0, and on 0.5.0.
