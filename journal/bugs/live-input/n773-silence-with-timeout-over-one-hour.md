# N773: a silence's marks miss active timeouts of over an hour

- **Found by.** The model tester of the last repairs.
- **Symptom.** Intervals 65 to 120 minutes before the silence had too few bytes, and were measured.
- **Cause.** The fix of N732 bounds how far the marks reach back.
- **Fix.** None. Without the bound, one long record marked up to 31 days of exact history (N732).
- **Cost.** None.
- **Test.** `faults/live/test_silence_with_timeout_over_one_hour.py`, which fails.
