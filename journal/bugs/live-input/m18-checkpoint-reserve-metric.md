# M18: the disk alert was silent while a node refused batches

- **Found by.** The model tester of formats.
- **Symptom.** Refusals began at 68.6% of the alert's ratio.
- **Cause.** The limits include the reserve for checkpoints, and the metric did not.
- **Fix.** `disk_used_bytes` has the kind `reserve`.
- **Cost.** Its sum is larger than the files.
- **Test.** `test_refusing_node_meets_alert_condition`.
