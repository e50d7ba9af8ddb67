# N492: the last of the nodes that moved in turn did not rejoin

- **Found by.** The model tester of operations.
- **Symptom.** It stayed `down` at its old address.
- **Cause.** It looked for the leader only at its seeds, which had all moved.
- **Fix.** A voter without a leader also tries the voters of its Raft log, the moved ones that it has found, and itself. A node
  that does not vote stores no addresses, and still needs one current seed.
- **Cost.** None.
- **Test.** `test_last_moved_node_rejoins`.
