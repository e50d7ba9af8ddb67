# L10: a silent exporter was not noticed beside another process of its host

- **Found by.** The model tester of live taps.
- **Symptom.** Intervals were measured with half of the link's bytes.
- **Cause.** Two processes of one address shared a domain.
- **Fix.** Sessions that overlap for a minute are separate domains.
- **Cost.** Position 4.
- **Test.** `faults/live/test_silent_process.py`.
