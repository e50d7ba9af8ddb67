# N26: a forced quorum preferred a vote-only node to the backup

**Found by.** The model tester of operator tools.

**Symptom.** All reports were unreadable.

**Cause.** The newer log of that node named publications that no node had.

**Fix.** `force-quorum` refuses if only vote-only, restored and empty nodes answer, and names both remedies.

**Cost.** None.

**Test.** `faults/operations/test_restore_beside_vote_only_node.py`.
