# N496: a moved node served nothing after `force-quorum`

- **Found by.** The model tester of operations.
- **Symptom.** The command reported a leader, and `status` kept failing.
- **Cause.** The node never polled itself at its new address, so it did not register.
- **Fix.** That of [N492](n492-last-moved-node.md).
- **Cost.** None.
- **Test.** `test_override_on_moved_node_restores_service`.
