# N732: one long record extended the marks of a silence over days

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** All 60 exact intervals from 1.5 to 6.5 hours before a failure were partial.
- **Cause.** The fix of [N461](n461-silence-with-long-timeout.md) had no bound, and a first running total or a wrong start can be weeks old.
- **Fix.** A record counts with at most `MAX_ACTIVE_TIMEOUT_MS`, an hour.
- **Cost.** Such a record still extends the marks from 10 to 65 minutes.
- **Test.** `faults/live/test_silence_after_long_record.py`.
