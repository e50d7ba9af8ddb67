# N355: hosts that pinged each other made all intervals partial

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 12 exact intervals were partial.
- **Cause.** The fix of [N249](n249-unknown-copy-interface.md) took one connection's reply for a copy of the other's request.
- **Fix.** Reverse halves of ICMP match only with equal bytes and times.
- **Cost.** None.
- **Test.** `faults/live/test_cross_pair_flows.py`.
