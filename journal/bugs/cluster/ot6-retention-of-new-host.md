# OT6: a new host with the default `retention_ms` deleted the older log

- **Found by.** A model tester who followed the manual's procedures.
- **How it showed.** In a cluster with 30 days of log and no store, a replaced host became the leader, and only 3 days remained.
- **Cause.** Each leader applied its own `[engine]` value, and `provision` gives a new host the default.
- **Fix.** The leader asks the members before anything expires, and applies the longest value. A difference raises an alarm.
  The value is in the control state, since a leader that reached no node with the longer one still applied its own. It gets shorter only if all members answer.
- **Cost.** `retention_ms` cannot be shortened while a member is down. The field and its command need cluster version 6.
- **Test.** `test_new_host_keeps_log_retention_of_cluster`, `test_leader_keeps_log_retention_of_stopped_node`.
