# N216: an older file of the other meter is dropped

- **Found by.** The model tester of the repairs of regressions.
- **Symptom.** 0 of 2,400,000 bytes counted, and the intervals stayed unmeasured.
- **Cause.** The copy filter knew only the latest counted time. Removals, pauses, resent files and takeovers each had a rule of their own, which presumed input in time order.
- **Fix.** One rule replaces them. Each interface pair keeps the event times that its counted records span, and which meter is counted when. A dropped record is a copy only if counted time includes its end.
  Any other stays listed until its gap is closed, assigned to its meter, or marked as a pause. The times around a change of meter are marked whenever they are sent.
- **Test.** `faults/live/test_repaired_decoding.py`, and the seeded histories of `crates/splitpath-netflow/tests/meter_changes.rs` (run once with 4,000 seeds).
- **Cost.** Up to 64 ranges for each pair, or 16 without copies, in collector 4. A backfill of the other meter marks both ends of its gap, even if one is far from the real change.
- **Limits.** A pause of under 9 s, or with fewer than 32 times the packets of the smallest record, equals the output of two healthy sampling meters. One in the last 5 minutes of a pair's input, or a removal in its last 10, equals a lag between them. These stay unmarked.
