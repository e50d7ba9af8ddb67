# N64: a default rate of 1 hid an interface's rate

- **Found by.** The model tester of the review of live taps.
- **Symptom.** 7,200,000 of 7,200,000,000 bytes, complete and no estimate.
- **Cause.** In the fix of [L13](l13-late-interface-rate.md), the first exact rate ended the period of unscaled records.
- **Fix.** A narrower sampled scope marks that period for 35 more minutes.
- **Cost.** The result is marked, not exact.
- **Test.** `faults/live/test_overridden_domain_rate.py`.
