# N267: an unmounted watched directory lifted the marks of its refused files

- **Found by.** The model tester of clients and connectors.
- **Symptom.** An interval was measured with 5,000 of 10,000 bytes, although its file was in `refused/`.
- **Cause.** A missing `refused/` was taken for deleted files.
- **Fix.** Marks are lifted only in a directory that has `refused/`, or the marker file that each refusal creates.
- **Cost.** After a move to an empty directory, the operator dismisses old refusals as the alarm says.
- **Test.** `faults/files/test_watched_directory_faults.py`.
