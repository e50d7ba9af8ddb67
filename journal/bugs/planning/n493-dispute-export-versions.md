# N493: a dispute's export had other versions than its page

- **Found by.** The model tester of operations.
- **Symptom.** The page showed 100 Mbit/s, and the export 150.
- **Cause.** The export repeated the request without the result's versions.
- **Fix.** It sends `as_of` and `links_version`.
- **Cost.** None.
- **Test.** `test_dispute_export_has_displayed_rate`.
