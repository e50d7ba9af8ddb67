# N117: an owner's restart during overload doubled the delay of a report

- **Found by.** The model tester of the core.
- **Symptom.** With a maximum lag of 80 s, the report took 145 to 155 s instead of 89.
- **Cause.** The owner classified everything since the last checkpoint again, and its busy time restarted at 0.
- **Fix.** Once a backlog has lasted for an eighth of the maximum lag, it gets a checkpoint that often, until it is shed. The planner
  adds the busy time of an owner's earlier processes. The parts of a checkpoint no longer queue behind the joins.
- **Cost.** Up to eight more checkpoints within one maximum lag.
- **Test.** `faults/engine/test_lag_after_owner_restart.py`.
