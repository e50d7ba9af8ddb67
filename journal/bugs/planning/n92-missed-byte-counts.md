# N92: byte counts with six missed polls were refused

- **Found by.** The model tester of the fixes.
- **Symptom.** A file of 5-minute counts that lacked every second poll of one hour was refused.
- **Cause.** The fix of [N31](n31-dispute-poll-interval.md) took missed polls for a new interval.
- **Fix.** Steps above 7.5 minutes must occur 24 times in a row.
- **Cost.** Fewer than 24 consecutive byte counts of 10 minutes each are read as missed polls.
- **Test.** `faults/planning/test_dispute_counter_steps.py::test_byte_counts_with_missed_polls_are_accepted`.
