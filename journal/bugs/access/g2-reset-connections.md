# G2: a reset connection stopped the listener

**Found by.** The model tester of limits and access control.

**Symptom.** After 1,000 reset connections, no tap or command reached the leader.

**Cause.** `accept_connections` slept after every error, also after one that concerned a single connection.

**Fix.** It sleeps only after EMFILE, ENFILE, ENOBUFS or ENOMEM.

**Cost.** None.

**Test.** faults/limits/test_reset_connections.py.
