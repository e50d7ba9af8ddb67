# O15: a restored node erased the newer state of stopped voters

**Found by.** The model tester of operations.

**Symptom.** Two intact voters joined it, and 240,000 published bytes became 0.

**Cause.** The restored cluster kept its id and its members, and replicated its log over theirs.

**Fix.** A restore marks all members as down, and records the end of its log. A node with a longer log refuses to register,
unless it has registered since. Other nodes join later (N50), because their batches are useful.

**Cost.** 8 bytes of control state for each node that joins after a restore.

**Test.** `faults/operations/test_restore_beside_voters.py`.
