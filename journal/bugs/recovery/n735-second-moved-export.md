# N735: the downtime of the second export that moved to an address was unmarked

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** A measured interval had 840,000 of 1,200,000 bytes.
- **Cause.** The fix of [N447](../live-input/n447-reconfigured-export.md) ignored the sessions of other addresses once the new address had one.
- **Fix.** A session with an initial number follows both the latest session of its address, and the latest one elsewhere with its version and domain.
- **Cost.** An added domain can mark the silence of a removed router with the same domain id.
- **Test.** `faults/live/test_domain_changes.py`.
