# N39: before `finish-upgrade`, concurrent contract changes were refused

- **Found by.** The model tester of the operator's tools.
- **Symptom.** 8 of 64 commands failed with "the billing data has version 31, expected 30".
- **Cause.** The fix of [H12](h12-two-voided-bills.md) moved the retry to the client, which needs a request id and so cluster
  version 4.
- **Fix.** The node repeats a request that has no id, for up to 60 s. A limit of 50 attempts, tried first, still let one of 128 commands fail on a loaded machine.
- **Cost.** None.
- **Test.** `faults/operations/test_concurrent_contracts.py`.
