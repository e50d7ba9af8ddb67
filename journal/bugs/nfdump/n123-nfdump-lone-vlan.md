# N123: through nfdump, ingress and egress copies with one VLAN id counted twice

- **Found by.** The model tester of input.
- **Symptom.** 24,000 bytes for 12,000, as exact.
- **Cause.** nfdump prints an absent VLAN id as 0. That was undone only if a mapping named a VLAN, so the two copies had different pairs of ids.
- **Fix.** A 0 beside another id is absent until the exporter has stated an id on that side. Without such a mapping, the exporter state keeps this evidence from file to file.
- **Cost.** For an exporter with both ids, the choice of meter is made again once, at that first evidence.
- **Test.** `faults/formats/test_nfdump_flow_identity.py::test_copies_with_one_vlan_id_count_once`.
