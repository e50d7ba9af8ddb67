# K18: reinstalled founders created a second cluster

**Found by.** The model tester of known issues.

**Symptom.** Clients saw 3 nodes and 0 bytes instead of 7 and 120,000.

**Cause.** The founders asked only each other.

**Fix.** They wait 0.4 s, and create nothing within 10 s of a poll or announcement from a member of a cluster. Later nodes that
are stopped or cut off at that moment cannot be noticed.

**Cost.** Creating a cluster takes 0.4 s longer.

**Test.** `test_reinstalled_founders_create_no_second_cluster`.

**No fix for the rest.** With all later nodes stopped, the founders have the same configuration, disks and responses as at the
cluster's creation, which must succeed. The later nodes refuse the new cluster and keep their data.
`test_founders_create_no_cluster_beside_stopped_nodes[later-nodes-stopped]` fails.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
