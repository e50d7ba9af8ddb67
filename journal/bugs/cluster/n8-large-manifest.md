# N8: a correction of very many hours never finished

- **Found by.** The model tester of the core.
- **Symptom.** A late backfill of one year stayed at 100%, and delayed later reports by minutes.
- **Cause.** Its manifest exceeded the limit of one response, so no peer could copy it.
- **Fix.** If that request fails, the manifest is read in pages.
- **Cost.** One more request for a file that a peer lacks.
- **Test.** `test_late_backfill_is_published`.
