# N91: a 32-bit counter was ignored after its poll interval grew

- **Found by.** The model tester of the fixes.
- **Symptom.** After a change from 60 s to 300 s polls, 252 of 288 intervals were dropped, and none was listed as missing.
- **Cause.** The fix of [N32](n32-dispute-missed-poll-wrap.md) omitted every span above 1.5 times the file's poll interval.
- **Fix.** No span is omitted, as for [N90](n90-missed-counter-polls.md).
- **Cost.** That of N90.
- **Test.** `faults/planning/test_dispute_counter_steps.py::test_counter_is_read_after_longer_poll_interval`.
