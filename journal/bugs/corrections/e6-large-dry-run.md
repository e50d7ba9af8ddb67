# E6: a large dry run failed after all its work

- **Found by.** The model tester of the engine.
- **Symptom.** 72 hours with 3,500 applications exceeded the 16 MiB of a response header.
- **Cause.** All hours were in one response.
- **Fix.** The command fetches them in pages of about 20,000 changed rows.
- **Cost.** Each page reads the correction's totals again.
- **Test.** `faults/engine/test_large_dry_run.py`.
