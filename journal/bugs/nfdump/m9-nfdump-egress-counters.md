# M9: through nfdump, egress counters were inbound

- **Found by.** The model tester of formats.
- **Symptom.** 12,000 bytes counted in instead of out, complete and exact.
- **Cause.** A row's element 23 was always a possible reply.
- **Fix.** An egress row with counters only in 23/24 counts forward, as it does directly.
- **Cost.** Such a row is an estimate.
- **Test.** `faults/formats/test_nfdump_parity.py::test_egress_counters_keep_their_direction`.
