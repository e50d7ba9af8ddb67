# F20: a temporary file kept the marks of deleted files

**Found by.** The model tester of files.

**Symptom.** After 24 refused files were deleted, 4 intervals stayed partial.

**Cause.** The shared mark of the files beyond 16 lasted while the directory had any file.

**Fix.** Temporary names do not count.

**Cost.** None.

**Test.** `faults/files/test_many_refused_files.py`.
