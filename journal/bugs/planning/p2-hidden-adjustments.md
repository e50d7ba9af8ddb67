# P2: outdated bills were listed as settled

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** A bill whose contract had ended before its period had the row of a settled one, and `bills issue --all` omitted it.
- **Cause.** `list_bills` dropped errors, and `--all` selected by contracts.
- **Fix.** The row has `adjustment_error`, and `--all` includes the month's valid bills.
- **Cost.** One more field and last column in `bills list`.
- **Test.** `faults/planning/test_hidden_adjustments.py`.
