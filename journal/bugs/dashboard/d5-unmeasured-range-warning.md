# D5: a wholly unmeasured or unpublished range had no warning

- **Found by.** The model tester of the dashboard.
- **Symptom.** Traffic said only that no traffic matched, where the command line said INCOMPLETE.
- **Cause.** `createRangeNotices` took `as_of` 0 for an empty cluster.
- **Fix.** Only a default range without versions omits the warnings.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
