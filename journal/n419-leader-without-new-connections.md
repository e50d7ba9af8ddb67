# N419: `status` failed if the leader accepted no new connections

- **Found by.** The model tester of the core.
- **Symptom.** It failed for over 60 s, although the other nodes kept their connections to the leader.
- **Cause.** Nodes forwarded its other requests, but not that for the taps' diagnostics.
- **Fix.** They forward that too.
- **Cost.** None.
- **Test.** `faults/storage/test_blocked_new_connections.py`.
