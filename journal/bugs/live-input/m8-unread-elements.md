# M8: most reverse elements of RFC 5103 were not read

- **Found by.** The model tester of formats.
- **Symptom.** Replies were missing, or on the wrong link.
- **Cause.** Only reverse 1, 2, 6, 85 and 86 had a meaning, and a reply's path was taken as symmetric.
- **Fix.** The reply's own counters, interfaces and VLAN are read. See also [N84](n84-lone-reverse-vlan.md).
- **Cost.** State for 0.3.0 has the new elements as ignored until their template comes again.
- **Test.** `faults/formats/test_reverse_elements.py`.
