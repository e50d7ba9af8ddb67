# N133: a renewal in the dashboard reset terms that were not edited

- **Found by.** The model tester of operations.
- **Symptom.** A renewal that edited only the price had today's commit of 50 Gbit/s instead of the last contract's 70.
- **Cause.** The form sent all its fields for a renewal, and they show today's terms.
- **Fix.** It sends the edited fields, and otherwise only the last contract's currency and price.
- **Cost.** None.
- **Test.** `faults/planning/test_dashboard_renewal.py`.
