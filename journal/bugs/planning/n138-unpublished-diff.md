# N138: the diff of an unpublished hour gave 400

- **Found by.** The model tester of operations.
- **Symptom.** `GET /hours/{hour}/diff` gave 400 instead of 404 for an hour or version that does not exist.
- **Cause.** The archive reports a missing version as an invalid query.
- **Fix.** The route first lists the versions of the hour.
- **Cost.** One more catalog query.
- **Test.** `faults/planning/test_unpublished_diff.py`.
