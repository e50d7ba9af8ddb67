# N772: two fast clocks extend the marks of a restore

- **Found by.** The model tester of the last repairs.
- **Symptom.** An exact hour, three hours after the restore, was partial.
- **Cause.** Since the fix of N650, the marks follow the cluster's clock forward, and never back.
- **Fix.** None. Moving them back was tried, and caused the unmarked loss N723.
- **Cost.** None.
- **Test.** `faults/recovery/test_restore_beside_fast_majority.py`, which fails.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
