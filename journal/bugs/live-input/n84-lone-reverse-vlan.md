# N84: replies left their VLAN link

- **Found by.** The model tester of the second review of live taps.
- **Symptom.** With elements 58, 59 and only the reverse of 58, the hour was complete with 13,200 of 121,200 bytes.
- **Cause.** The fix of [M8](m8-unread-elements.md) applied a lone reverse id to both interfaces.
- **Fix.** A reverse VLAN id that agrees changes nothing.
- **Cost.** None.
- **Test.** `faults/formats/test_partial_path_elements.py::test_reply_leaves_by_ingress_vlan_of_request`.
