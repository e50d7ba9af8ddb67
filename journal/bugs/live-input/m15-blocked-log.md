# M15: a node whose log was not read stopped all reports

- **Found by.** The model tester of formats.
- **Symptom.** With one follower's standard error blocked, no report appeared for 45 s, and the node stayed up.
- **Cause.** The main thread wrote the log, while the consensus thread kept polling.
- **Fix.** Nodes and taps log through a queue and a thread of their own.
- **Cost.** Lines are dropped while 16,384 wait, and a killed process loses those that wait. The audit log is not affected.
- **Test.** `test_blocked_log_of_one_node_stops_no_report`.
