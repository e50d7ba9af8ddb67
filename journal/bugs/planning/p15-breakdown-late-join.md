# P15: a short breakdown missed late joins

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** A 5-minute range examined 5 MB as `unclassified-one-sided` that the report has as `video`.
- **Cause.** The scan ended with the range, before the flow's second side.
- **Fix.** The scan continues to the end of the range's last hour.
- **Cost.** A short range reads up to an hour more.
- **Test.** `faults/planning/test_breakdown_bounds.py::test_late_join_after_range_labels_range`.
