# N695: a memory budget of one byte stopped the reports without an alarm

- **Found by.** The model tester of operations.
- **Symptom.** `status` waited for the totals of every node.
- **Cause.** The shares of the budget are rounded down, and were 0.
- **Fix.** A node refuses a budget under 16 bytes, the least in which no share is 0. With 16 bytes it gives a report or an alarm.
- **Cost.** None.
- **Test.** `test_accepted_budget_gives_report_or_alarm`.
