# L13: unscaled records stayed exact after an unsampled interface was announced

- **Found by:** the model tester of live taps.
- **Symptom:** 1,800,000 instead of 1,800,000,000 bytes, exact and complete.
- **Cause:** The first announced rate ended the period of unscaled records, although its scope did not cover them.
- **Fix:** `find_possible_rate` accepts an exact rate only from a scope that covers the records, so a later sampled rate marks them.
- **Cost:** If such an exporter really begins to sample later, the records that no scope covered are marked too.
- **Test:** `faults/live/test_late_sampling_rate.py`.
- **Later:** [n64-overridden-domain-rate.md](n64-overridden-domain-rate.md) has a further case.
