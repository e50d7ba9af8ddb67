# N30: `bills issue --all` issued another amount than the draft

- **Found by.** The model tester of operations.
- **Symptom.** In the month before a new billing day, it issued 533.33 for 1000.00.
- **Cause.** It computed the period's bounds again from a contract that was clipped to the period.
- **Fix.** `--all` finds the period from the whole contract.
- **Cost.** None.
- **Test.** `faults/planning/test_issue_all_periods.py`.
