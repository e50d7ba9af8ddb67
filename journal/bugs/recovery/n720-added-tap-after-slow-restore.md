# N720: after a restore with a slow clock, a tap that the backup lacked got no marks

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** Its hour was complete with half of its bytes.
- **Cause.** With a clock behind the backup's published hours, the restore's hours have no end, and the correction of N650 skipped them.
- **Fix.** The correction gives them their end, unless the cluster's clock is behind those hours too.
- **Cost.** None.
- **Test.** `faults/recovery/test_added_tap_after_slow_restore.py`.
