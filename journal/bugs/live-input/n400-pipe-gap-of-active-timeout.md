# N400: a failed piped run leaves no mark if the next record's duration equals the gap

- **Found by.** The model tester of the repairs.
- **Symptom.** One run per minute is piped in, and the active timeout is 60 s. One run fails before its first row. Its interval is measured with 480,100 of 600,100 bytes.
- **Cause.** The fix of [N354](n354-retry-of-failed-pipe.md) takes a first record that starts at the previous end for a continuation. That is no chance if the runs last as long as the active timeout.
- **Fix.** After a failed run, that start shows a continuation only if the previous run's ends never advanced, as with the sums of one period.
- **Cost.** The complete retry of sums with differing ends is marked if its first record ends long after them.
- **Test.** `faults/live/test_pipe_gap_of_active_timeout.py`.
