# N371: a resent replacement counted beside the restored original

- **Found by.** The model tester of the cluster fixes.
- **Symptom.** 360,000 bytes, complete, for either 120,000 or 240,000.
- **Cause.** The fix of K4 repeated the files after the backup, but not the withdrawals between them.
- **Fix.** A file that followed a lost withdrawal is not sent again.
- **Cost.** Such a file is missing with only a warning and the note of [K4](../corrections/k4-late-records-lost.md), as before that fix.
- **Test.** `test_replacement_does_not_count_beside_restored_original`.
