# L12: SIGTERM on a text pipe left no mark

- **Found by.** The model tester of live taps.
- **Symptom.** After 5 s of downtime, an interval was measured with 295,000 of 300,000 bytes.
- **Cause.** The spool recorded a stop before the end of the text like a regular end.
- **Fix.** The spool records it with the `Interrupted` entry of [L9](../live-input/l9-connection-reset.md).
- **Cost.** Spool 4.
- **Test.** `faults/live/test_stopped_pipe.py`.
