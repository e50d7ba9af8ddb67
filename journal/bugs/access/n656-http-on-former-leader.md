# N656: the HTTP server of a former leader with a failed disk found no leader

- **Found by.** The model tester of the core.
- **Symptom.** `/status`, `/links` and all changes got 503, although the node was ready.
- **Cause.** The server's client knew only its own node, whose stopped Raft core names no leader.
- **Fix.** The client gets the members' addresses at each change of the leader.
- **Cost.** None.
- **Test.** `faults/storage/test_http_on_former_leader.py`.
