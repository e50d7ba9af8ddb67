# N62: through nfdump, untagged traffic was billed to the other side's VLAN

- **Found by.** The model tester of the review of live taps.
- **Symptom.** `--interface 11.0` got 12,000 of 120,000 bytes, as exact.
- **Cause.** The fix of M3 read every 0 beside another id as absent.
- **Fix.** A 0 is untagged once the input has had an id on that side from that exporter. Until then it is absent, and the intervals are estimates on every link.
- **Cost.** Each file begins without that evidence, so its first such rows give estimates, and can be on the wrong link.
- **Test.** `faults/formats/test_nfdump_untagged.py`.
