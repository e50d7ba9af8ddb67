# CR8: one node's `retention` deleted the stored log

- **Found by.** A model's review of the code.
- **How it showed.** 35 days expired within 20 s of a failover.
- **Cause.** Each leader imposed its own value.
- **Fix.** The leader asks all members. The longest value applies, and a node with a shorter one raises an alarm.
- **Cost.** Retention cannot be shortened while a member is down.
- **Test.** `test_failover_to_node_with_shorter_retention_expires_no_log`.
