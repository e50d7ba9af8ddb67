# N217: a gap of the standby erases the pending mark of a meter's pause

- **Found by.** The model tester of the repairs of regressions.
- **Symptom.** 360,000 of 600,000 bytes, complete, after a takeover.
- **Cause.** The fix of [N208](../meters/n208-false-meter-removal.md) also discards pauses that ended before the gap.
- **Fix.** The position has a summary of [the history of counted time](../meters/n216-backfill-before-replaced-meter.md), with the sums of the unmatched records, and a takeover continues from it. Without a summary, a standby's gap only excuses the time up to the next counted record.
- **Test.** `faults/live/test_repaired_decoding.py`, and the seeded histories of `crates/splitpath-netflow/tests/meter_changes.rs` (run once with 4,000 seeds).
- **Cost.** About 50 bytes for each of up to 1,024 pairs in position L4.
