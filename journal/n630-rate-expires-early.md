# N630: an unchanged rate expires after one extra announcement

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** Measured intervals had 600 MB for 60 MB, or exact ones were partial.
- **Cause.** The fix of N448 takes the first gap between announcements for their period.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/live/test_rarely_repeated_rates.py`, which fails.
