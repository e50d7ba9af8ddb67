# N404: after one disk replacement, any stopped node prevents a failed tap's withdrawal

- **Found by.** The model tester of the repairs.
- **Symptom.** Of five nodes, one has a new disk, and its repair has finished. While a node outside the stream is down, `records withdraw` fails with "1 nodes that may store stream 0/0 do not respond".
- **Cause.** The fix of N223 polls all nodes, and still counts the former member as a missing copy.
- **Fix.** One response suffices from each pair of nodes that can have acknowledged a batch, because repair only adds copies.
  That also permits a withdrawal while a zone is down.
- **Cost.** None.
- **Test.** `faults/storage/test_withdrawal_beside_unrelated_node.py`.
