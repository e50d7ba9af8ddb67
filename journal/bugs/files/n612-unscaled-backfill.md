# N612: an unscaled nfdump file was unmarked if it came last and preceded all scaled rows

- **Found by.** The model tester of the fixes for files.
- **Symptom.** Its intervals were measured with a thousandth of their bytes.
- **Cause.** A late unscaled row was marked only between two scaled ones.
- **Fix.** It is also marked in the hour before the first scaled row. Once a backfill reaches that hour, its earlier rows get the marks that they would have got in order.
- **Cost.** As in order, an unscaled period of over a day is presumed to precede the sampling, except for its last hour. So are rows that end before that hour, if they are sent last and alone.
- **Test.** `faults/formats/test_nfdump_unscaled_row_scope.py`; `test_unscaled_backfill_is_marked` in `faults/known/test_open_remainders.py`.
  Expected to fail: `test_unscaled_file_over_one_hour_before_scaled_rows_is_marked` in `faults/formats/test_nfdump_unscaled_row_scope.py`.
