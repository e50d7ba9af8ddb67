# N93: `compare` omitted a retired link

- **Found by.** The model tester of the fixes.
- **Symptom.** It showed +900% for traffic that only moved off a retired link.
- **Cause.** The fix of [N33](n33-compare-unmeasured-link.md) omitted a link without samples for one unmeasured interval.
- **Fix.** A link is omitted only if it is unmeasured for most of the period.
- **Cost.** None.
- **Test.** `faults/planning/test_compare_replaced_link.py`.
