# N29: `cluster up` failed after `nodes remove`

**Found by.** The model tester of the operator's tools.

**Symptom.** The removed node exited, and the command stopped all others.

**Cause.** Every exit of a node was a failure.

**Fix.** A node that the cluster refuses as removed is named and skipped.

**Cost.** None.

**Test.** test_local_cluster_restarts in faults/operations/test_repeated_deployment_commands.py.
