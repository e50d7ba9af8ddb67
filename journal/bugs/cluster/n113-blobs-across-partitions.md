# N113: reports stopped if a blob's reader reached neither holder

- **Found by.** The model tester of the core.
- **Symptom.** Two nodes that accepted no connections stored their totals on each other. Or a node that reached only the leader
  kept a stage of a correction.
- **Cause.** Blobs were read only directly, and those nodes stayed up through their polls.
- **Fix.** If no holder answers, a node reads through the leader. A node that the leader no longer asks for its inventory sends it
  the blobs that it failed to read.
- **Cost.** Reports in such a partition wait for the timeouts of the direct reads. Needs cluster version 4.
- **Test.** `faults/storage/test_blobs_across_partitions.py`.
