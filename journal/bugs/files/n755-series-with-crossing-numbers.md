# N755: complete series of two routers with near numbers were marked

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Up to 17 of 24 exact intervals were partial.
- **Cause.** The fix of [N713](n713-renumbered-copy.md) merged the second router's range into the first, which then seemed silent.
- **Fix.** For the intervals that can have two routers, a range is merged only if it begins with the first message of the other, or with the number that follows one of its files. Merging none left the end of a series unmarked whose files were all sent twice.
- **Cost.** Two routers whose series begin with the same number, export time and record count are still merged.
- **Test.** `faults/files/test_series_with_crossing_numbers.py`.
