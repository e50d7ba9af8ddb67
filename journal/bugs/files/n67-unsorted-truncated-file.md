# N67: a truncated file with its newest rows first left the lost intervals complete

**Found by.** A model review of the fix of F2.

**Symptom.** Minutes 0 to 30 were measured with 10,000 of 20,000 bytes.

**Cause.** The mark of a lost end reached only forward.

**Fix.** It also covers the day before, unless the last readable record ends in the later half of the file.

**Cost.** A wider mark for such files, until they are repaired or deleted.

**Test.** `faults/files/test_unsorted_truncated_file.py`.
