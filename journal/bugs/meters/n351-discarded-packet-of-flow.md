# N351: one discarded packet of a forwarded flow made its interval partial

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 11 exact intervals were partial.
- **Cause.** The fix of [N249](n249-unknown-copy-interface.md) took any overlap of one flow for a copy.
- **Fix.** The byte rates must agree within a factor of 1.5. Flows under 100 kB need 16 matches, at about one sample in 16.
- **Cost.** A few small copied flows stay unmarked.
- **Test.** `faults/live/test_cross_pair_flows.py`.
