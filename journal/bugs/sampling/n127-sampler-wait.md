# N127: after one timeout, a session never waited for a sampler again

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 24,006,000 of 30,000,000 bytes.
- **Cause.** One flag ended all waits for good, including the long wait for a sampler.
- **Fix.** Samplers have their own flag, which a newly announced rate clears.
- **Cost.** An exporter with a sampler that it never announces holds the watermark for one more template timeout after each new rate, and after the upgrade.
- **Test.** `test_new_sampler_is_awaited_after_earlier_timeout` in `faults/live/test_sampling_changes.py`.
