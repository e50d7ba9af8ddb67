# K68: a healthy overlapping file was refused as a version

**Found by.** The model tester of recorded bugs.

**Symptom.** Two long records of one key with one end, and other starts and bytes, refused their file.

**Cause.** The last pieces had equal times, and the earlier piece of the saved record was ignored.

**Fix.** The similar pieces must add up to a record with their own tag.

**Cost.** None measured.

**Test.** `faults/known/test_known_repeats.py::test_overlapping_file_with_distinct_long_record_is_accepted`.
