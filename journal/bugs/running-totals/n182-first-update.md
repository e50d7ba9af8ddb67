# N182: a first firewall update was compressed without a mark

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 15,000 bytes for 5,000 in a measured interval.
- **Cause.** The fix of N126 took the session's first message for the time of the previous update.
- **Fix.** If an earlier update is possible, all the time that this one can cover is marked, up to an hour. The wait for the first event bounds the refresh interval, and so excludes many.
- **Cost.** None besides the marks.
- **Test.** `faults/live/test_lifted_marks.py`.
