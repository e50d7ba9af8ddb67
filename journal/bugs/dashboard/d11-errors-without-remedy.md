# D11: errors gave no remedy

- **Found by.** The model tester of the dashboard.
- **Symptom.** What changed hid its Baseline field if the previous period had no data. An empty cluster showed errors, and a `tap` command without `--cluster`. A mistyped token, a rate in bit/s and a blank void reason gave a browser's or parser's error. At 390 px, a confirmation's prices needed a horizontal scroll.
- **Cause.** The Baseline field was part of the result. The forms did not check those values.
- **Fix.** The field is shown without a result too. An empty cluster shows only its first step, with `--cluster`. The forms check those values. On a phone, each cell of a confirmation has its own line.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
