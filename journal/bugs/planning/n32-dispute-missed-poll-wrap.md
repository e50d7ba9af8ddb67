# N32: a missed poll hid the wrap of a 32-bit counter

- **Found by.** The model tester of operations.
- **Symptom.** Each missed 1-minute poll lost 4 GiB: 185 Mbit/s for 300.
- **Cause.** The limit against unnoticed wraps came from the usual poll interval, although longer spans were used.
- **Fix.** The longest used span of a 32-bit counter sets the rate from which the file is refused. See also [N90](n90-missed-counter-polls.md) and [N91](n91-longer-counter-polls.md).
- **Cost.** Such files, which gave wrong results, are refused.
- **Test.** `faults/planning/test_dispute_poll_intervals.py`.
