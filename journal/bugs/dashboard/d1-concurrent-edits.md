# D1: saving a group silently undid another tab's change

- **Found by.** The model tester of the dashboard.
- **Symptom.** A member that another tab had added was gone after "Saved.".
- **Cause.** Settings sent no version.
- **Fix.** `POST /links/changes` has `expected_version`, which every form of Settings sends.
- **Cost.** A change of the settings fails after any other one that the page has not yet shown.
- **Test.** `concurrent-edits.test.js` in the browser tests, with two tabs.
