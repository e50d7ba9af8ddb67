# N219: `cluster up` could fail right after `cluster down`

- **Found by.** A run of the fault tests on an overloaded machine.
- **Symptom.** A node exited with "Address already in use".
- **Cause.** `cluster down` waited for the locks of the data directories, which a node releases before its ports.
- **Fix.** It waits for the exit of each process.
- **Cost.** None.
- **Test.** `faults/operations/test_cluster_down.py` forces the race with a process that releases a node's lock 3 s before its port.
  Release 0.3.0 fails it. `faults/files/test_expired_versions.py` restarts a cluster that way, and failed once.
