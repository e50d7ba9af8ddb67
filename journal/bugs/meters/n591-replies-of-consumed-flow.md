# N591: a router's replies in a two-way record were dropped

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 30,000 of 300,000 bytes, measured.
- **Cause.** The fix of [N453](../live-input/n453-traffic-on-no-link.md) applied status 195 to the reverse half too.
- **Fix.** It applies only to the forward half.
- **Cost.** None.
- **Test.** `faults/live/test_consumed_two_way_records.py`.
