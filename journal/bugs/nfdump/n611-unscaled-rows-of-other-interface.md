# N611: unscaled nfdump rows of an unmapped interface made a link partial

- **Found by.** The model tester of the fixes for files.
- **Symptom.** 11 exact intervals were partial.
- **Cause.** The fix of N440 considered every row.
- **Fix.** It leaves out rows without a mapped interface.
- **Cost.** Like a loss, such rows of one link mark all links of the process.
- **Test.** `faults/formats/test_nfdump_unscaled_row_scope.py`.
