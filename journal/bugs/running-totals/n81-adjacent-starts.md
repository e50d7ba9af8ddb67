# N81: the totals of two flows were subtracted

- **Found by.** The model tester of the second review of live taps.
- **Symptom.** Two flows of one 5-tuple that start 1 or 2 ms apart gave 9,000 of 14,000 bytes, as exact.
- **Cause.** The fix of [M7](m7-drifting-start.md) took an entry with a start within 2 ms for the same flow.
- **Fix.** A start drifts only in a template with a further key, or with the proof that M7 describes, as an estimate.
- **Cost.** See M7.
- **Test.** `faults/live/test_separate_totals.py::test_flows_of_one_key_keep_their_own_totals`.
