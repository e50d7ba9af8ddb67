# N160: a new node that crashed while it joined a restored cluster was refused

- **Found by.** The simulator, seeds 100390 and 106730.
- **Symptom.** The node exited because the cluster "would delete this node's newer records", although it had none.
- **Cause.** It had stored the cluster id but had not registered, and so looked like a node from before the restore.
- **Fix.** It first writes the empty file `control/joined-NUMBER`, with the restore's first number.
- **Cost.** None.
- **Test.** `test_new_node_joins_restored_cluster_after_crash`.
