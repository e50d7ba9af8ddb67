# N374: a backdated range in another currency billed an issued month again

- **Found by.** The model tester of the fixes of the cluster.
- **Symptom.** December's bill included November, whose own bill stayed valid.
- **Cause.** The fix of [N177](n177-successive-currencies.md) moved November's time to the next bill, and no adjustment can change
  a bill's currency.
- **Fix.** `bills issue` refuses time that such a bill has, until that bill is void.
- **Cost.** A contract with several currencies reads its link's bills at each issue.
- **Test.** `faults/planning/test_backdated_currency_range.py`.
