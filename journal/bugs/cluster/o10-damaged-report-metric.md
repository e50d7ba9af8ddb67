# O10: a damaged report file was no disk error

- **Found by.** The model tester of operations.
- **Symptom.** `splitpath_disk_errors_total` stayed 0.
- **Cause.** The archive only logged the damage.
- **Fix.** It counts it, and the metric includes that count.
- **Cost.** None.
- **Test.** `test_damaged_file_raises_disk_error_count`.
