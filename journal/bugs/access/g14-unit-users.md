# G14: the systemd units let a tap read the node's files

- **Found by.** The model tester of limits and access control, by reading.
- **Symptom.** A tap's process could read the node's credential, its records, and the prices in its audit log and reports.
- **Cause.** Both units had one user and one state directory.
- **Fix.** The node has its own user, and each unit its own state directory. `InaccessiblePaths` was rejected: it misses a path that is created or replaced later, and `/proc` shows the files to the same user.
- **Cost.** Installed units must be replaced by hand, as docs/operating/operations.md says.
- **Test.** `faults/operations/test_unit_users.py` runs the programs with the units' users and the manual's `chown` line. It does not run systemd.
