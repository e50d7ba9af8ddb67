# TF8, TF9: a rejected row marked the wrong time

- **Found by.** The model tester of taps and files.
- **Symptom.** A row with a surplus field left five of its intervals measured (TF8). A row without times, beside one record of the year 2000, made up to 31 days partial (TF9). Unquoted bytes `1,200` before an empty last column counted as 1 byte.
- **Cause.** The times of a row with the wrong number of fields were not read. An undated loss marked everything from the first block of its batch to the last. Blank surplus fields were always accepted.
- **Fix.** The times are read at their indexes from the start and from the end of the row. An undated loss marks each group of blocks, and no silence of over 31 days between them (at first an hour; see [VD1](vd1-unmarked-lost-rows.md)). The first row with blank surplus fields is invalid if it follows other rows and its bytes can have been split.
- **Cost.** None for valid rows. A split value is still accepted in the first row of a file, or after a padded row, because it equals a valid one there.
- **Test.** `faults/files/test_watched_rejection_marks.py`.
