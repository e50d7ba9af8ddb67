# N419: `status` failed if the leader accepted no new connections

- **Found by.** The model tester of the core.
- **Symptom.** It failed for over 60 s, although the other nodes kept polling the leader.
- **Cause.** Forwarding needs a second connection to the leader, which the nodes had not opened. And they did not forward the
  request for the taps' diagnostics.
- **Fix.** They forward that too. The leader's probes make them open that connection, and it resigns if two cannot.
- **Cost.** One more call from each member every 8 s, in clusters without dedicated voters.
- **Test.** `faults/storage/test_blocked_new_connections.py`.
