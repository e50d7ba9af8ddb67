# N494: `provision` ignored `--vote-only` for an existing host

- **Found by.** The model tester of operations.
- **Symptom.** The command succeeded, and the host kept storing records.
- **Cause.** Only the zone of an existing host is updated.
- **Fix.** The command is refused, since that node must be drained first.
- **Cost.** None.
- **Test.** `test_provision_applies_vote_only`.
