# N177: two currencies in one month could not be billed

- **Found by.** The model tester of the billing fixes.
- **Symptom.** After USD until 6 October and EUR from 25 October, the bill of October was refused.
- **Cause.** Both contracts shared one bill, which has one currency.
- **Fix.** Time in a new currency goes to the first bill after the last one of the previous currency. It keeps its own period,
  percentile and share of the prices.
- **Cost.** Those days are billed a month later. If that bill is already issued, it gets an adjustment.
- **Test.** `faults/planning/test_successive_currencies.py`, and `each_time_with_terms_is_in_exactly_one_bill`.
