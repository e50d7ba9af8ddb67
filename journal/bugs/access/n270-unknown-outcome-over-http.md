# N270: an HTTP change took effect after a 503 that did not say so

- **Found by.** The model tester of operations.
- **Symptom.** "no leader is reachable", and then the price changed.
- **Cause.** The error of an unknown outcome had the type whose text the HTTP layer replaces by a diagnosis of the quorum.
- **Fix.** It no longer has that type. A change's timeout states the unknown outcome too.
- **Cost.** Such an error lacks the diagnosis.
- **Test.** `test_error_states_unknown_outcome`.
