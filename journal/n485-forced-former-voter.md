# N485: `force-quorum` continued from a former voter's log

- **Found by.** The model tester of operations.
- **Symptom.** With all voters lost, the command succeeded, and every report since a `replace-voter` was gone.
- **Cause.** That log ends before the configuration that removed its node, so it still names it as a voter.
- **Fix.** A node that learns from the leader that it no longer votes stores where its log ended, and refuses to continue from that log.
- **Cost.** The file `control/demoted`.
- **Test.** `test_override_without_voter_loses_no_earlier_report`.
