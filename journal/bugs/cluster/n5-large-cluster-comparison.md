# N5: from 64 nodes on, a comparison missed the holders of earlier batches

**Found by.** The model tester of the core.

**Symptom.** A file command hung, and a live tap counted 180,000 bytes for 90,000.

**Cause.** After the eligible nodes, the tap asked only its 8 candidates for the leader.

**Fix.** It asks every member that is up and stores data, from a fresh state on each retry.

**Cost.** Up to one request per member for such a page.

**Test.** `faults/history/test_large_cluster_comparison.py`.
