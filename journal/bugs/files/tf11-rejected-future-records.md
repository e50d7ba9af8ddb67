# TF11: future records that a watching tap had rejected were taken for saved

- **Found by.** The model tester of taps and files.
- **Symptom.** `tap --allow-future` with the same file exited 0, and saved none of them.
- **Cause.** The batch builder rejects them after the file's tally has listed them.
- **Fix.** The ledger lists such a file only by its times, so the log decides which of its records are saved.
- **Cost.** Past retention, that file is refused if it is sent again.
- **Test.** `faults/files/test_watched_future_records.py`.
