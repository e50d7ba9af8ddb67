# D7: Disputes kept the file, but forgot its link

- **Found by.** The model tester of the dashboard.
- **Symptom.** After a visit to Settings, the file was compared with another group: +107.05% for +2.99%.
- **Cause.** The options were only in the URL, and a link from another page has none.
- **Fix.** A dispute's options stay with a copy of its file.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
