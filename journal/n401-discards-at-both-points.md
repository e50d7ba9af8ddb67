# N401: packets that are discarded on egress are lost without a mark beside discards on ingress

- **Found by.** The model tester of the repairs.
- **Symptom.** A link counts the egress meter. An input policer discards one flow, and an output queue another. All 12 intervals are measured with 450,000 of 540,000 bytes.
- **Cause.** The fix of [N356](n356-dropped-packets-of-both-meters.md) gives the discards of both points one choice of meter, so distinct packets are dropped as copies.
- **Fix.** The discards of each meter are a class of their own, and both count. If the first egress discard is also an ingress one, or most of the first ones are, only the ingress class counts from then on. Later matches are marked.
- **Cost.** Up to 64 records in the state of such a pair. If more precede the first copy, the time of the merge is partial.
- **Test.** `faults/live/test_discards_at_both_points.py` and `crates/splitpath-netflow/tests/class_merges.rs`.
- **Still open.** After a merge, discards that only the egress meter has are lost, as in [N261](n261-unequal-meters.md). Two meters that sample the same discards independently have no record in common, like two with distinct discards, so both count.
