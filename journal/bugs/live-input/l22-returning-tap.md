# L22: a returning tap resent TCP input that a standby had saved

- **Found by.** The model tester of live taps.
- **Symptom.** That input counted twice: 1,200,000 bytes for 600,000.
- **Cause.** Only this process's `--standby` was asked.
- **Fix.** The position says whether a standby wrote it.
- **Cost.** Position 4.
- **Test.** `faults/live/test_returning_tap.py`.
