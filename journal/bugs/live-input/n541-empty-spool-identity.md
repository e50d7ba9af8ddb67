# N541: an empty `identity` file kept a tap from starting

- **Found by.** The model tester of input.
- **Symptom.** The tap exited at each start, and its spooled input was not sent.
- **Cause.** The empty content was taken for the identity of another tap.
- **Fix.** An empty or zeroed file is written again, like a missing one.
- **Cost.** None.
- **Test.** `faults/live/test_empty_spool_identity.py`.
