# N50: a needless restore deleted newer batches on nodes that do not vote

**Found by.** The model tester of the recovery fixes.

**Symptom.** The intact voters refused to join, but 120,000 acknowledged bytes were on no node.

**Cause.** A restored cluster takes later streams as ended, and only a Raft log kept a node from joining it.

**Fix.** A node with earlier data joins only once each voter of the backup has joined, or was replaced or removed.

**Cost.** After the loss of all voters, such nodes wait until the operator has done that.

**Test.** `faults/operations/test_restore_beside_non_voters.py`.
