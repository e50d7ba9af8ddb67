# S4: an unreachable leader kept its term

Found by the model testers of storage and of histories (H10).

- **Symptom.** With the leader's port filtered, the whole cluster stopped.
- **Cause.** Raft uses connections that the leader opens, and everything else needs connections to it.
- **Fix.** The leader resigns once most voters that acknowledge it have not polled for 8 s. Polls and Raft share a thread, so overload
  does not cause that.
- **Cost.** None.
- **Test.** `test_unreachable_leader_is_replaced`, `test_node_accepts_no_connections`.
