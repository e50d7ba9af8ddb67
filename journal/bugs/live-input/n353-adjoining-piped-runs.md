# N353: adjoining piped runs were partial if their writer exited late

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 12 of 12 exact intervals were partial.
- **Cause.** The fix of [N252](n252-terminated-pipeline.md) compared only the ends of records. The sums of one period all have the same end.
- **Fix.** A record that starts where the previous run ends continues it. A late exit marks nothing if the run's times have never advanced.
- **Cost.** A gap stays unmarked if the next record starts within 1 s of the last end by chance.
- **Test.** `faults/live/test_complete_pipes.py`.
