# N573: `force-quorum` accepted a voter that was replaced while it was stopped

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** All five voters were destroyed, and the former one was started. The reports since its stop were gone.
- **Cause.** It never learned of its replacement (see N485), and observers did not know the voters.
- **Fix.** Each response to a poll names the committed Raft configuration, and every node stores it. The command is refused if
  a node that answers knows a configuration after the most advanced log, and no node of that configuration answers with a log.
  This replaces the marker of N485. A voter that only fell behind is in that configuration, and is accepted.
- **Cost.** The file `control/voters`, written at each change of voters, and about 60 bytes per poll.
- **Test.** `test_override_from_replaced_voter_loses_no_report` and `test_restarted_observer_refuses_override_from_replaced_voter`.
  Expected to fail: `test_override_from_replaced_voter_without_observer_loses_no_report` in `faults/operations/test_override_without_observer.py`.
- **Remains.** If no node that has run since the replacement answers, nothing can tell the two logs apart.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
