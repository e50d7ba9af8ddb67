# K26: a standby that started late repeats records (not reproduced)

- **Found by.** The model tester of recorded bugs.
- **Symptom.** None today. All runs had exact bytes.
- **Cause.** Suspected: datagrams that waited in the standby's socket have later arrival times than the failed tap's copies.
- **Fix.** None was needed.
- **Cost.** None.
- **Test.** `test_datagrams_buffered_for_late_standby_count_once`, and `faults/live/test_late_standby.py`, in which the buffered datagrams begin before, at and after the last saved one.
