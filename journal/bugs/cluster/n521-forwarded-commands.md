# N521: commands failed if the client reached every node but the leader

- **Found by.** The model tester of the core.
- **Symptom.** `rules reclassify --dry-run` printed its result, and exited with 1. `taps`, `links` and `credential` commands failed
  too, and no failed request could be aborted, so its outcome stayed unknown.
- **Cause.** Nodes forwarded only the commands of taps ([N1](n1-forwarded-requests.md)).
- **Fix.** A node also checks, audits and forwards each command whose delayed copy cannot undo a later one: numbered requests and
  their aborts, revocations, the steps of a cancellation, and the end of a dry run.
- **Cost.** Before `nodes finish-upgrade`, requests have no numbers and still need the leader. A forwarded request that is
  superseded and repeated has an audit entry for each attempt.
- **Test.** `faults/storage/test_forwarded_commands.py`. `test_command_is_forwarded_before_upgrade_is_finished[leader]` fails. Forwarding
  a request without a number would let a paused node undo a later command with it.
