# K58: records before the first sampling announcement were no estimate

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 120,000 bytes for 120,000,000. The intervals were partial, but `is_estimate` was false.
- **Cause.** A late rate reported only a loss.
- **Fix.** It also reports the bytes that were counted as exact in that time as estimated, spread evenly over its intervals. If the rate comes in a new session, that waits until the old one has been silent for 10 minutes, because it may be another process.
- **Cost.** Collector and position 4.
- **Test.** `test_records_before_sampling_announcement_are_scaled_or_estimates` in `faults/known/test_known_decoding.py`, and `faults/known/test_open_live.py`.
- **No exact result.** The records cannot be scaled: a router that begins to sample at its announcement sends the same messages.
