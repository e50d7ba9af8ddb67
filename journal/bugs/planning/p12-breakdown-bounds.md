# P12: a breakdown gave old flows another label than the reports

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Old UDP flows were examined as `other`.
- **Cause.** Later parts of a flow with unknown history looked like new flows.
- **Fix.** A key stays unexamined until a gap that ends every flow.
- **Cost.** More bytes can be unexamined.
- **Test.** `faults/planning/test_breakdown_bounds.py::test_old_udp_flow_is_unexamined`.
