# L2: records of a second meter were dropped although they were no copies

- **Found by:** the model tester of live taps.
- **Symptom:** With IPv4 metered on ingress and IPv6 on egress, all outbound IPv6 was missing, unmarked.
- **Cause:** The counted metering point was chosen per interface pair, while monitors are per address family.
- **Fix:** The key has the address family. A choice stored by an earlier release seeds both families, so an upgrade counts nothing twice.
- **Cost:** Up to twice the pairs in the bounded tables. For a standby of 0.3.0, the position also has each pair's IPv4 choice under the old key.
- **Test:** `test_address_families_with_different_meters_are_counted_or_marked` in `faults/live/test_meter_copies.py`.
- **Pauses:** A pause of the counted meter lost 360,000 of 600,000 bytes unmarked (`meter-paused` in the same file). Each pair with copies now lists the 5 s slots that
  counted records span, and rejects the dropped records that end between them. Sums per interval were not used, because policers and encapsulation make two meters differ.
  A pause of under about 15 s, or in the last 5 minutes of a pair's input, stays unmarked.
