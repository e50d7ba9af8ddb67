# N372: a lost file was not sent again if an older backup had been restored first

- **Found by.** The model tester of the cluster fixes.
- **Symptom.** 120,080 bytes for 620,080, complete.
- **Cause.** The tap compared ledger versions of two different histories.
- **Fix.** A commit after a restore that the cluster does not list is lost.
- **Cost.** None.
- **Test.** `test_late_file_counts_after_restore_of_newer_backup`.
