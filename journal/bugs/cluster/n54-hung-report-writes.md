# N54: hung report writes raised no alarm

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** A follower stored no report, and `status` was clean after 75 s.
- **Cause.** Only failed writes counted.
- **Fix.** A write that has taken 10 s raises the archive's alarm.
- **Cost.** None.
- **Test.** `test_node_whose_report_writes_hang_raises_alarm`.
