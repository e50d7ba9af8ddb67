# N268: a watched file that could not be moved undid a withdrawal

- **Found by.** The model tester of clients and connectors.
- **Symptom.** All 120,000 withdrawn bytes counted again after a restart.
- **Cause.** Only the process remembered that the file was sent.
- **Fix.** The spool directory lists such files, and the next process compares them with the ledger like an archive (N171).
- **Cost.** None.
- **Test.** `faults/files/test_watched_directory_faults.py`.
