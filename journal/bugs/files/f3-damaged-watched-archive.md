# F3: a watched directory sent damaged compressed files

**Found by.** The model tester of files.

**Symptom.** Truncated and corrupt gzip files moved to `sent/`, and intervals with missing or corrupt bytes were complete.

**Cause.** A live source took a decompression error as the end of the file, even in its scan.

**Fix.** The error fails the scan, and the file is refused before any record is sent. Its mark includes the times that were read.

**Cost.** The intact beginning of a truncated archive counts only once the file is repaired.

**Test.** `faults/files/test_unreadable_watched_file.py`.
