# N594: two flows of one key were subtracted if no active timeout was announced

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 9,000 of 14,000 bytes, as estimates.
- **Cause.** A fix of [M7](m7-drifting-start.md) took a learned or unknown timeout for the real one.
- **Fix.** That rule needs an announced timeout.
- **Cost.** M7 remains for other exporters.
- **Test.** `faults/live/test_totals_without_timeout.py`.
