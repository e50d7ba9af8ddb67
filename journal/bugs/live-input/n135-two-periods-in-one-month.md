# N135: two contracts in one month shared one period

- **Found by.** The model tester of operations.
- **Symptom.** A contract with billing day 1 ended on 6 October, and one with day 25 started on the 25th. The bill had 2,029.09 instead of 500.00 + 3,100.00.
- **Cause.** A bill had one period, which prorated all its segments.
- **Fix.** A bill has the periods of all [schedules](../planning/n134-final-bill-repriced.md) that start in its month, and each segment is prorated by its own. A schedule's days before its first billing day go to the bill of the calendar month in which it starts, if the month before belongs to the previous schedule.
- **Cost.** As N134. No stored format changes: an issued bill already stores each segment's `period_interval_count`.
- **Test.** `faults/planning/test_successive_contracts.py`: `test_first_whole_period_is_not_prorated` and `test_days_before_first_billing_day_leave_issued_bill_alone`.
