# N52: a leader of 0.3.0 took unreadable copies for lost

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** During a rolling upgrade, 30 s of disk errors on both holders deleted the retained log.
- **Cause.** The new disk probe hid the copies, and the old leader could not read the fields that say why.
- **Fix.** While files are unreadable, a node fails the inventory requests of an earlier release.
- **Cost.** Such a leader counts none of that node's copies meanwhile.
- **Test.** `test_disk_outage_during_upgrade_deletes_no_batch`.
