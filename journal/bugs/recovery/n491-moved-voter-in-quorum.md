# N491: a cluster had no leader if its quorum needed a moved voter

- **Found by.** The model tester of operations.
- **Symptom.** No leader for 70 s after two of three nodes had changed their address.
- **Cause.** Voters were searched only at their recorded addresses and at the seeds, and a moved leader did not poll itself.
- **Fix.** The search includes the senders of vote requests. See also [N492](n492-last-moved-node.md).
- **Cost.** None.
- **Test.** `test_moved_nodes_form_quorum`.
