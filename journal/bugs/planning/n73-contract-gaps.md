# N73: a first month was prorated after a short gap

- **Found by.** The model tester of the fixes.
- **Symptom.** A first month cost 428.57 instead of 500.00 if the previous contract had ended earlier in that calendar month.
- **Cause.** The fix of [P5](p5-first-billing-period.md) looked only at the first of the month.
- **Fix.** The next terms are sought from the billing day if the contract has ended by then.
- **Cost.** None.
- **Test.** `faults/planning/test_restarted_billing_day.py`.
