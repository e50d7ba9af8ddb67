# N276: three kinds of HTTP error differed from the manual

- **Found by.** The model tester of the operator's tools.
- **Symptom.** An invalid body gave 422, a change without a token 403, and an unknown path had no JSON body.
- **Cause.** They were the framework's defaults, and a local request without a token counted as a reader's.
- **Fix.** They are 400, 401 and a JSON error.
- **Cost.** None.
- **Test.** `faults/limits/test_documented_access.py`.
