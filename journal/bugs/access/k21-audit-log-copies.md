# K21: the audit log had one copy

- **Found by.** The model tester of known issues.
- **Symptom.** After the leader's disk was lost, no node had its withdrawal.
- **Cause.** Only the executing node wrote the entry.
- **Fix.** Every second, a node sends what is new to two others, in other zones if possible. On a new disk it fetches those
  copies, and appends the entries that it lacks.
- **Cost.** Two more copies, from cluster version 4. The entries of the last second can be lost. A removed node's log remains only
  in `audit-copies/`, and backups have none.
- **Test.** `test_audit_log_survives_one_lost_disk`.
