# N481: a backup's sampling rate replaced the newer one of the spool

- **Found by.** The model tester of operations.
- **Symptom.** 1,000,000 bytes for 10,000,000 after a restore.
- **Cause.** The position was taken for that of another, later spool.
- **Fix.** The rule of [N443](../standby/n443-templates-of-other-destination.md).
- **Cost.** None.
- **Test.** `faults/operations/test_restore_with_kept_spool.py`.
