# N631: two domains' names for one index make an exact link partial

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** All 12 intervals were exact and partial.
- **Cause.** The fix of N450 takes the first domain for the second's predecessor.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/live/test_domains_with_own_interface_names.py`, which fails.
