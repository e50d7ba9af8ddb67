# F12: a preallocated watched file leaves a permanent mark

**Found by.** The model tester of input, on the fix of F12.

**Symptom.** 4 intervals stayed partial with `rejected_records: 1`, although the bytes were exact.

**Cause.** Over 1 MiB of zeros after the last row are an oversized row, which is a final loss.

**Fix.** Invalid input is an unfinished end if only zeros follow it up to the end of the file. An earlier fix looked only at the
window, and so lost the rows after a hole.

**Cost.** A run of zeros is read twice.

**Test.** `faults/files/test_preallocated_file.py`, `test_oversized_row_in_watched_file_loses_no_other_row`.
