# N630: an unchanged rate expired after one extra announcement

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** Measured intervals had 600 MB for 60 MB, or exact ones were partial.
- **Cause.** The fix of [N448](n448-ended-sampling-rate.md) took the first gap between announcements for their period, and then applied a wider scope's rate without a mark.
- **Fix.** All records that an expired rate would cover are partial, also if a wider scope's rate applies to them.
- **Failed attempt.** Only two equal gaps in a row counted as a period. That left wrong bytes without a mark ([N731](n731-irregular-rate-announcements.md)), and was undone.
- **Cost.** The removal of an interface's own rate marks the link until the export restarts or `--sampling-interval` is given.
- **Test.** `faults/live/test_rarely_repeated_rates.py`.
- **Still open.** An extra announcement can cause a false mark.
- **No fix is possible** for three equally spaced announcements, a long pause and the same rate again. A router that stops sampling for that time sends the same messages, so the pause is partial.
