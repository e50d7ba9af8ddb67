# N330: an added link's backfill got a later sampling rate

- **Found by.** The model tester of the fixes for files.
- **Symptom.** Unsampled files counted ten times, as estimates.
- **Cause.** N246's fix took the other link's latest sessions for any file.
- **Fix.** It takes none if the first file precedes the first known announcement of a rate.
- **Cost.** None.
- **Test.** `faults/files/test_added_link_backfill.py`.
