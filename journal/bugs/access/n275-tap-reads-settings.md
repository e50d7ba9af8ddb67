# N275: a tap's credential listed the tokens and exported the rules

- **Found by.** The model tester of the operator's tools.
- **Symptom.** `credential list` and `rules export` worked with it.
- **Cause.** Those requests needed only read access.
- **Fix.** Rules and dry runs are confidential, and a tap's view of the state has no tokens.
- **Cost.** None.
- **Test.** `faults/limits/test_documented_access.py`.
