# L19: records without an egress interface field lost all outbound traffic

- **Found by.** The model tester of live taps.
- **Symptom.** With element 10 but not 14, every interval was measured with 600,000 of 1,200,000 bytes.
- **Cause.** Only index 0 was an unknown interface. An absent field was another link's traffic.
- **Fix.** An interval is marked if such records hold over 2% of a domain's bytes and the link has no record of that direction. The mark is lifted when one arrives.
- **Cost.** Position and collector 4. A link that has only one direction is marked beside such records. A link that gets a part of that direction from another template is not.
- **Test.** `test_outbound_traffic_without_egress_interface_is_marked` in `faults/live/test_missing_interface_field.py`.
