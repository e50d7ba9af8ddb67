# N513: an interrupted backup left its temporary file

- **Found by.** The model tester of operations.
- **Symptom.** After SIGINT, the destination's directory had a `.tmp*` file.
- **Cause.** The signal ended the process without any cleanup.
- **Fix.** SIGINT and SIGTERM cancel the command, which removes the file. SIGKILL still leaves it, and so does any signal in
  `convert` (read, not run).
- **Cost.** The exit status is then 1.
- **Test.** `test_interrupted_backup_leaves_no_file`.
