# N132: a node with a new disk was ready before it voted

- **Found by.** The model tester of operations.
- **Symptom.** The restart of the next of three nodes left no leader until `force-quorum`.
- **Cause.** The lost disk's id stayed a voter for about a second after its successor had become a member.
- **Fix.** On a new disk, `/readyz` fails until every voter is a member.
- **Cost.** One request to the leader for each readiness check until then.
- **Test.** `test_next_node_restarts_after_disk_replacement`.
