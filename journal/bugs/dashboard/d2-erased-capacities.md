# D2: saving a capacity erased the scheduled ones

- **Found by.** The model tester of the dashboard.
- **Symptom.** 400G from 1 February erased 800G from 1 June without a warning. A capacity of 0 ended the link's capacity without asking.
- **Cause.** Settings did not describe the replaced capacities.
- **Fix.** A capacity that replaces later entries, or is 0, needs a confirmation that names them.
- **Cost.** None.
- **Test.** `concurrent-edits.test.js` in the browser tests, with two tabs.
