# N90: missed polls of a slow 32-bit counter gave differences

- **Found by.** The model tester of the fixes.
- **Symptom.** With one missed 60 s poll an hour, 24 intervals of a correct file differed.
- **Cause.** The fix of [N32](n32-dispute-missed-poll-wrap.md) omitted every long span, and the rest of the interval was scaled up.
- **Fix.** No span is omitted: the longest one lowers the limit against unnoticed wraps.
- **Cost.** A file with long spans is refused from a lower rate, as for [N32](n32-dispute-missed-poll-wrap.md).
- **Test.** `faults/planning/test_dispute_counter_steps.py::test_missed_poll_is_no_difference`.
