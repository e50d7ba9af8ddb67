# N489: the first tap after a restore marked its time again

- **Found by.** The model tester of operations.
- **Symptom.** A withdrawn and resent hour had exact bytes and 12 partial intervals.
- **Cause.** The seal of the backup's live stream reported the restore's loss again, after the withdrawal.
- **Fix.** For a stream of the backup, the seal reports only the time after the restore.
- **Cost.** None.
- **Test.** `test_resent_hour_is_complete_before_tap_restarts`.
