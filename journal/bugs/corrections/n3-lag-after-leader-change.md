# N3: a new leader restarted the classification lag

- **Found by.** The model tester of the engine.
- **Symptom.** Under overload, the report took twice as long.
- **Cause.** Only the planner knew how long the backlog had waited.
- **Fix.** Each owner reports since when it has worked on the current backlog, and a new planner continues from the longest time.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `faults/engine/test_lag_after_leader_change.py`.
