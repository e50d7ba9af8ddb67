# L23: a returning tap deleted UDP input that no tap had saved

- **Found by.** The model tester of live taps.
- **Symptom.** 4,800,000 of 7,200,000 bytes, if the successor's spool had been used before.
- **Cause.** The successor's start included input that it had read in earlier runs.
- **Fix.** A tap without `--standby` begins at its first unread message.
- **Cost.** Shared with [L22](l22-returning-tap.md).
- **Test.** `faults/live/test_returning_tap.py`.
