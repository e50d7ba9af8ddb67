# D3: a contract form restored old terms

- **Found by.** The model tester of the dashboard.
- **Symptom.** Another tab changed a tier's price from 0.15 to 0.14. Saving a form that was edited earlier restored 0.15.
- **Cause.** The contract form compared an edit with nothing.
- **Fix.** The form keeps each edited field's earlier value, and is reset with a notice if that term has changed.
- **Cost.** The reset discards the form's edits.
- **Test.** `concurrent-edits.test.js` in the browser tests, with two tabs.
