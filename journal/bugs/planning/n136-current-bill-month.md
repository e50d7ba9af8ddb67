# N136: "This month" opened a period that had not begun

- **Found by.** The model tester of operations.
- **Symptom.** After the billing day changed from 15 to 1 on 5 November, the link on 9 November opened the period from 15 November.
- **Cause.** The dashboard had its own rule for periods, which used today's terms.
- **Fix.** The node computes the month, with the code that assigns times to bills.
- **Cost.** One more route, `GET /bills/current-months`.
- **Test.** `faults/planning/test_successive_contracts.py::test_this_month_links_to_period_of_latest_report`.
