# N173: the file after a skipped nfdump file lacked its predecessors

- **Found by.** The model tester of the file fixes, on the fix of K69.
- **Symptom.** Intervals had 1,421 to 10,483 bytes for 5,000, as estimates.
- **Cause.** Rows that repeat their start depend on the previous file too.
- **Fix.** A refused nfdump file stops its command.
- **Cost.** The next files wait for the remedy.
- **Test.** `faults/files/test_skipped_file_state.py`.
