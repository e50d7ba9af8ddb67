# N210: the alarm for skipped spool files ended at a restart

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** The files `skipped-*` remain, and `status` no longer names them.
- **Cause.** Only the process that renamed them raised the alarm of [K35](../upgrades/k35-old-spool.md), and only for the last file.
- **Fix.** The spool lists its directory when it is opened, and again for each report while it has such files.
- **Cost.** None.
- **Test.** `test_alarm_lasts_while_skipped_files_exist`.
