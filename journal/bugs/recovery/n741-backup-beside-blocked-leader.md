# N741: `backup` fails while the leader accepts no new connections (open)

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** `backup` exits with a connection timeout each time, while other commands work through forwarding. Nothing is lost.
- **Cause.** `ControlClient::fetch_control_files` calls the leader directly, for the files and for their pages.
- **Not fixed.** Both requests would have to be forwarded, and the first needs an administrator's credential. That was not attempted.
- **Test.** `faults/storage/test_backup_beside_blocked_node.py`, expected to fail.
