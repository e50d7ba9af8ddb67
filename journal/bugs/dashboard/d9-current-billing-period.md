# D9: "This month" ignored the billing day

- **Found by.** The model tester of the dashboard.
- **Symptom.** With billing day 15, on 8 January it opened the period from 15 January, and showed an amount from 0 samples without the "Incomplete" banner.
- **Cause.** The link used the calendar month of the latest report.
- **Fix.** It uses the billing period that contains that time, by the contract's billing day and zone.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
