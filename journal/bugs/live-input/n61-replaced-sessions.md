# N61: abandoned sessions kept new ones out

- **Found by.** The model tester of the review of live taps.
- **Symptom.** After an exporter with 300 domains restarted on a new port, 704 datagrams were undecodable.
- **Cause.** The fix of [G3](../access/g3-session-limit.md) protected each open session for an hour, and a UDP session never closes.
- **Fix.** A session that was silent for a minute when another of its origin began can be evicted.
- **Cost.** None.
- **Test.** `faults/live/test_replaced_sessions.py`.
