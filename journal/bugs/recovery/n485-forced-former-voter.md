# N485: `force-quorum` continued from a former voter's log

- **Found by.** The model tester of operations.
- **Symptom.** With all voters lost, the command succeeded, and every report since a `replace-voter` was gone.
- **Cause.** That log ends before the configuration that removed its node, so it still names it as a voter.
- **Fix.** A node that learns from the leader that it no longer votes refuses to continue from its log. See N573.
- **Cost.** The file `control/voters`.
- **Test.** `test_override_without_voter_loses_no_earlier_report`, and `test_replaced_voter_refuses_override_without_other_node`,
  whose case `not-stored` loses the voters before that file is written.
