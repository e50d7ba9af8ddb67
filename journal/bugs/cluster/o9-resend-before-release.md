# O9: a lost file was "already saved"

Found by the model tester of operations.

- **Symptom.** Between a restore and `release-lost-data`, a resent file exited 0 and added nothing.
- **Cause.** The ledger learns of a loss only at the release.
- **Fix.** Before the ledger alone skips records, the tap checks that all its retained batches are on a node. It waits for that, and after a
  release compares with the new ledger. A timeout of 20 s failed commands during ordinary outages (simulator seed 778).
- **Cost.** One collection of inventories for each round with a repeated or extended file.
- **Test.** `test_resend_before_release.py`.
