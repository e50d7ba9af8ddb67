# N373: a withdrawal of the floor's hour never finished after an indirect upgrade

- **Found by.** The model tester of the fixes of the cluster.
- **Symptom.** After `finish-upgrade`, the correction kept failing with a negative counter.
- **Cause.** The hour had one record past retention, so the replay of [O11](o11-join-of-0-1.md) left all of its results from
  0.1.0.
- **Fix.** It keeps only the intervals and taps that have such records.
- **Cost.** None.
- **Test.** `faults/operations/test_pending_withdrawal_at_upgrade.py`.
