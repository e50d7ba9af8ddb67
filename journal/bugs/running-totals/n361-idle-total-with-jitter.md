# N361: an idle flow made nfdump files partial that were sent in order

- **Found by.** The model tester of the live fixes, on the fix of N253.
- **Symptom.** Exact intervals were partial.
- **Cause.** The same total was reported again with an end 0.7 s earlier, which the saved record spanned.
- **Fix.** The saved record must end at least 2 s later.
- **Cost.** None.
- **Test.** `faults/formats/test_jittered_totals.py`.
