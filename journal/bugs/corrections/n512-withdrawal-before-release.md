# N512: a withdrawal before `release-lost-data` failed only after 90 s

- **Found by.** The model tester of operations.
- **Symptom.** The error was "did not respond within 30s".
- **Cause.** Its preview waited for lost batches, on each node in turn.
- **Fix.** Every 10 s of a preview, the command asks whether data awaits a release. If so, it fails with that remedy.
- **Cost.** A preview of over 10 s is also refused if the loss is another tap's.
- **Test.** `test_withdrawal_before_release_names_release`.
