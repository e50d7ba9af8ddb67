# N185: reordering made the next rate change mark 35 minutes

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 7 exact intervals were partial.
- **Cause.** The fix of N122 stored gaps that were still open.
- **Fix.** A gap counts only while it is open. A datagram that arrives after the report replaces it by the parts that remain.
- **Cost.** The last 16 gaps of each session, in collector and position 4. An older one still counts after it is filled.
- **Test.** `faults/live/test_lifted_marks.py` and `faults/known/test_open_live.py`.
