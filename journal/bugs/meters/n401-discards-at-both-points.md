# N401: packets that are discarded on egress are lost without a mark beside discards on ingress

- **Found by.** The model tester of the repairs.
- **Symptom.** A link counts the egress meter. An input policer discards one flow, and an output queue another. All 12 intervals are measured with 450,000 of 540,000 bytes.
- **Cause.** The fix of [N356](n356-dropped-packets-of-both-meters.md) gives the discards of both points one choice of meter, so distinct packets are dropped as copies.
- **Fix.** Tried, and [undone](n592-separate-discard-classes.md): the discards of both meters counted unless their first records were equal. That counted the same discards twice wherever the records differed.
  For sampled meters no fix is possible: two that sample the same discards independently have no record in common, like two with distinct discards.
- **Test.** `faults/live/test_discards_at_both_points.py`.
