# N461: a failed line card's marks reach back only 10 minutes

- **Found by.** The model tester of input.
- **Symptom.** With an active timeout of 30 minutes, five earlier intervals are measured with 380,000 to 580,000 of 600,000 bytes.
- **Cause.** `UNEXPORTED_COUNT` is constant.
- **Fix.** None yet.
- **Cost.** None.
- **Test.** `faults/live/test_silence_with_long_timeout.py`.
