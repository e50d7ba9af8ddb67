# N186: a teardown was discarded although all its updates had arrived

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 55,000 of 60,000 bytes, marked.
- **Cause.** The fix of N126 presumed a refresh interval of 1 minute.
- **Fix.** The wait for a connection's first event is a lower bound of that interval.
- **Cost.** None.
- **Test.** `faults/live/test_lifted_marks.py`.
