# S6: a leader that could not write a publication stopped all reports

Found by the model tester of storage.

- **Symptom.** No report appeared while the leader's disk was full.
- **Cause.** Peers copied a publication from the leader's file.
- **Fix.** They copy it from its memory. The leader counts as a holder only if its write succeeds.
- **Cost.** The content stays in memory until it is replicated.
- **Test.** `test_hour_is_published_if_one_node_cannot_write_reports`, `test_hour_is_published_if_one_file_system_is_full`.
