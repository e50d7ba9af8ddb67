# N354: a piped run without a record marked the previous run

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 7 exact intervals were partial after a complete retry.
- **Cause.** The fix of [N251](n251-truncated-pipe.md) waited for the previous run's last record, which a retry does not repeat.
- **Fix.** After such a run, nothing is marked if the next times continue the previous ones.
- **Cost.** A gap stays unmarked if the next record starts within 1 s of the last end by chance.
- **Test.** `faults/live/test_complete_pipes.py`.
