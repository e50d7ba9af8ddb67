# N137: a dead node kept its vote in preference to a drained one

- **Found by.** The model tester of operations.
- **Symptom.** With one of four nodes drained and one dead, the restart of a third left no leader.
- **Cause.** An even number of voters always dropped the draining one.
- **Fix.** It drops a failed voter first.
- **Cost.** `nodes drain` leaves the vote on that node until the failed one returns.
- **Test.** `test_three_running_nodes_of_four_survive_restart`.
