# P20: records outside its range refused a dispute

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Two hours without a direction before November refused the dispute of November.
- **Cause.** The check of directions included the margins of 14 hours.
- **Fix.** Directions are required only within the range.
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_own_rate.py::test_records_outside_range_do_not_refuse_dispute`.
