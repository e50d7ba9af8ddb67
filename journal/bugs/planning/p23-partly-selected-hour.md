# P23: the dashboard called a partly selected hour empty

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** For a day in Asia/Kolkata, Hourly reports showed an hour with traffic as "without records".
- **Cause.** The page asked for the hours that start from 18:30 UTC, and listed those from 18:00.
- **Fix.** The start of the request is rounded down to the hour.
- **Cost.** None.
- **Test.** `faults/planning/test_dashboard_hours.py`, and `selection.test.js` in the browser tests.
