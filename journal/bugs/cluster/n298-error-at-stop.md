# N298: an orderly stop logged "raft stopped" as an error

- **Found by.** A lead of a model tester.
- **Symptom.** One or more `ERROR` lines at each SIGTERM.
- **Cause.** Since the fix of K32, a node runs briefly after Raft has stopped, and openraft logs each request of that time.
- **Fix.** The module that logs them is filtered out. Its callers still get the errors.
- **Cost.** None.
- **Test.** `test_orderly_stop_logs_no_raft_error`.
