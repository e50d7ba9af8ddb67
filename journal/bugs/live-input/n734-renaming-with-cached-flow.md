# N734: a cached flow hid a renaming at a change of the domain id

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Another customer's traffic was measured.
- **Cause.** The fix of [N631](n631-domains-with-own-names.md) let a predecessor share only one interval with its successor, but those are event times.
- **Fix.** That condition is removed.
- **Cost.** A concurrent domain that ends before another first names the index counts as its predecessor.
- **Test.** `faults/live/test_domain_changes.py`.
