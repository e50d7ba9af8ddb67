# F2: an unreadable watched file left its interval complete

**Found by.** The model tester of files.

**Symptom.** A file without a readable record moved to `sent/`. Its interval was complete with 29,480 of 300,000 bytes. A cut last
row of standard input marked the `--until` time.

**Cause.** Such defects have no time, so they were dated by the previous batch or by the watermark.

**Fix.** A file without a valid record is refused, and so is the end of a file if it is invalid and has no time. The mark covers
the neighbouring files, and the time up to the file's modification. In a stream, an undated loss is dated by the last records
until the watermark passes them.

**Cost.** The mark is wider than the loss until the file is repaired or deleted.

**Test.** `faults/files/test_unreadable_watched_file.py`.
