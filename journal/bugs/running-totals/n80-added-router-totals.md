# N80: the totals of two routers were subtracted

- **Found by.** The model tester of the second review of live taps.
- **Symptom.** An added router's link was measured with 0 of 1,000 bytes per interval.
- **Cause.** The fix of [L26](l26-totals-after-address-change.md) took that router for another one's new address, if its sequence number was up to 65,536 ahead.
- **Fix.** IPFIX continues at a new address only without a gap.
- **Cost.** IPFIX with a loss at the change is marked, not exact.
- **Test.** `faults/live/test_separate_totals.py`.
