# N574: after `force-quorum` in the upgrade from 0.2.0, live records counted twice

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** 150,000 bytes for 120,000, without a mark.
- **Cause.** The fix of N486 raised the cluster version in two steps, which had N483's effect.
- **Fix.** That of N483.
- **Cost.** None.
- **Test.** `test_live_records_after_withdrawal_count_once_after_upgrade`.
