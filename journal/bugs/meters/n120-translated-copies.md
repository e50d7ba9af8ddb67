# N120: ingress and egress copies counted twice across NAT64

- **Found by.** The model tester of input.
- **Symptom.** 1,200,000 bytes for 600,000 in measured intervals.
- **Cause.** Since the fix of L2, each address family has its own counted meter.
- **Fix.** If those differ, and only one meter has shown tunnel records or embedded IPv4 addresses, after any prefix of RFC 6052, for 5 minutes and 32 records, their intervals are marked. GRE, ESP and the usual UDP tunnels are evidence while their family has no other record on that pair.
- **Cost.** Marked, not exact: a router that only forwards such packets, and meters each family at another point, sends the same records, and all must count.
- **Test.** `faults/live/test_translated_copies.py` and `faults/known/test_open_live.py`.
- **No fix is possible** for such a tunnel beside other traffic of its family, which stays unmarked. A router that forwards some VPN traffic, and meters IPv6 on ingress and IPv4 on egress, sends the same records, and must be exact and unmarked ([L2](l2-address-family-meters.md)).
