# P4: `capacity` failed after 1,100 days

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** The default range exceeded the limit.
- **Cause.** The whole stored range was checked before it was clipped.
- **Fix.** The range is clipped first.
- **Cost.** None.
- **Test.** `faults/planning/test_capacity_history.py`.
