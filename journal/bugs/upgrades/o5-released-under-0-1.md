# O5: losses that 0.1.0 had released were billable after the upgrade

- **Found by.** The model tester of operations.
- **Symptom.** A link that had lost 100 of its 101 Mbit/s was complete.
- **Cause.** The conversion gave the old notes no taps, and counted them as published.
- **Fix.** A note gets the tap that its text names, or all taps for lost totals, and is published again with its marks.
- **Cost.** Those hours get a new version. For a cluster that an earlier release has converted, see [N483](n483-successive-upgrades.md).
- **Test.** `test_released_loss_is_incomplete_after_upgrade`.
