# N296: `force-quorum` made a vote-only node the whole cluster

- **Found by.** A lead of a model tester.
- **Symptom.** With both other nodes down, the command succeeded, although no remaining node had any report.
- **Cause.** That case was refused only beside a restored backup.
- **Fix.** It is refused unless a node that stores the cluster's data answers.
- **Cost.** Such a node that is no voter must be in the client's configuration.
- **Test.** `test_quorum_is_not_forced_on_vote_only_node_alone`.
