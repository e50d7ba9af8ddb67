# D6: links dropped a pinned version

- **Found by.** The model tester of the dashboard.
- **Symptom.** With `as_of=24`, "Next hour" gave version 2 (190 TB) instead of version 1 (174 TB).
- **Cause.** Links to other pages kept only the range.
- **Fix.** Every link keeps `as_of` and `links_version`.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
