# F21: past retention, a corrected `--subscriber-prefix` changed nothing

- **Found by.** The model tester of files.
- **Symptom.** The command exited 0, and 120,000 bytes stayed `in` instead of `out`.
- **Cause.** The ledger's digests had no direction, so the records were taken as equal.
- **Fix.** The ledger lists whole records, as for [F10](f10-expired-versions.md).
- **Cost.** That of F10. Files that were sent at cluster version 3 keep this bug.
- **Test.** `faults/files/test_expired_versions.py::test_corrected_subscriber_prefix_is_refused_or_applied`.
