# P6: a dispute's own rate differed from the bill's

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Under `--missing zero`, inactive intervals counted as zero.
- **Cause.** The curves kept only measured intervals.
- **Fix.** Our rates come from the samples under the contract's own rule.
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_own_rate.py::test_inactive_intervals_are_no_samples`.
