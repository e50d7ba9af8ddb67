# N336: empty nfdump files in a first backlog counted as sent

- **Found by.** The model tester of the fixes for files.
- **Symptom.** An interval was measured with 20,000 of 50,000 bytes.
- **Cause.** The scan's state knew only the rows of committed files.
- **Fix.** The check runs when the file is due to be read.
- **Cost.** None.
- **Test.** `faults/files/test_empty_file_backlog.py`.
