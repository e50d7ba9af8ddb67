# N215: a resent file lost the copies of a replaced meter's pause

- **Found by.** The model tester of the repairs of regressions.
- **Symptom.** 240,000 of 600,000 bytes, complete.
- **Cause.** The fix of [N128](../sampling/n128-announcements-of-files.md) gives all earlier time to the replaced meter, and does not know its pauses.
- **Fix.** A resent record is compared with [the history of counted time](n216-backfill-before-replaced-meter.md), which has the pauses. An earlier fix marked the whole resend.
- **Cost.** None. Only the pauses and the change of meter stay partial.
- **Test.** `faults/live/test_repaired_decoding.py`, and the seeded histories of `crates/splitpath-netflow/tests/meter_changes.rs` (run once with 4,000 seeds).
