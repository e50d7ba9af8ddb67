# L3: the downtime of a TCP tap marked only its first interval

- **Found by.** The model tester of live taps.
- **Symptom.** A later interval was measured with 120,000 of 600,000 bytes.
- **Cause.** `report_interruption` marked one instant.
- **Fix.** A restart marks until its first message.
- **Cost.** Shared with [L9](l9-connection-reset.md).
- **Test.** `faults/live/test_interrupted_streams.py`.
