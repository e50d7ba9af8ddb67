# D4: the causes of overload ignored the direction

- **Found by.** The model tester of the dashboard.
- **Symptom.** With `direction=out`, Traffic showed causes of 196 TB for a label of 10.5 TB.
- **Cause.** The page filtered its `statement` request by link only.
- **Fix.** The causes, which are not stored by direction, are replaced by a link under that filter.
- **Cost.** The causes are shown only for all directions together.
- **Test.** `long-ranges.test.js` in the browser tests.
