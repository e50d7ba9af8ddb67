# L6: a 32-bit running total stopped counting after 4 GiB

- **Found by:** the model tester of live taps.
- **Symptom:** A download of 45 GB counted as 4.2 GB, exact and complete.
- **Cause:** Every smaller total was taken for a reordered record.
- **Fix:** A smaller total with a later end is a wrap if the added packets can hold the difference modulo 2^32, and otherwise a reset. Counting continues from it.
- **Cost:** That record's intervals are partial if it can hide another wrap.
- **Test:** `test_running_total_that_wraps_is_counted_or_marked` and `test_restarted_total_keeps_counting` in `faults/live/test_total_continuity.py`.
- **Later:** [n63-hidden-wrap.md](n63-hidden-wrap.md) has a further case. By reading, a wrap goes unnoticed if the records have no start.
