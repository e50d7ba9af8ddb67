# N774: a late file marks exact intervals if two flows have one key and start

- **Found by.** The model tester of the last repairs.
- **Symptom.** Two exact intervals were partial.
- **Cause.** The fix of N759 takes an equal start for a repeated one (read, not traced).
- **Fix.** Not tried. The fix of N759 stays, because that bug was an unmarked wrong answer.
- **Cost.** None.
- **Test.** `faults/files/test_late_file_with_equal_starts.py`, which fails.
