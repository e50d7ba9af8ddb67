# N612: an unscaled nfdump file was unmarked if it came last and preceded all scaled rows

- **Found by.** The model tester of the fixes for files.
- **Symptom.** Its intervals were measured with a thousandth of their bytes.
- **Cause.** A late unscaled row was marked only between two scaled ones.
- **Fix.** It is also marked in the hour before the first scaled row.
- **Cost.** Earlier rows are presumed to precede the sampling.
- **Test.** `faults/formats/test_nfdump_unscaled_row_scope.py`.
