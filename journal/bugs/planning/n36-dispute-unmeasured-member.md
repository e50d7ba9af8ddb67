# N36: a dispute omitted a group's traffic while one member had no records

- **Found by.** The model tester of operations.
- **Symptom.** Under `--missing zero`, our rate was 200 Mbit/s, and the bill's 900.
- **Cause.** The curves kept only measured intervals, so the others had 0 bytes.
- **Fix.** Our rates come from the samples under the contract's own rule, as for [P6](p6-dispute-own-rate.md).
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_unmeasured_member.py`.
