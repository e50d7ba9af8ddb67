# N741: `backup` fails while the leader accepts no new connections

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** `backup` exits with a connection timeout each time, while other commands work through forwarding. Nothing is lost.
- **Cause.** `ControlClient::fetch_control_files` calls the leader directly, for the files and for their pages.
- **Fix.** Any voter serves them, once it has applied the version that it reads from the leader over its existing connection. Forwarding the pages would
  have needed a new connection to the leader.
- **Test.** `faults/storage/test_backup_beside_blocked_node.py`.
