# R10, N154: a tap stopped saving if only the link between two sites failed

- **Found by.** The model tester of recovery.
- **Symptom.** A tap that reached its site's two nodes and a majority of the voters saved nothing for 60 s. A file command there
  failed, because it reached too few clocks (N154).
- **Cause.** Its requests were forwarded to the leader, but it could not reach the nodes that were up for the leader.
- **Fix.** The node that forwards those requests is also the tap's proxy for each node that it reaches sooner than the tap does.
  The destination authorizes the request as the tap's. Placement and seals are unchanged. Saving on the tap's own site had worked
  too, but left the leader's site unable to seal or read the stream (N153).
- **Cost.** Until the link is back, both copies of such a tap's batches pass through the vote-only node, and are stored at the
  leader's site. The proxy and the destination must run this release.
- **Test.** `test_tap_with_majority_and_two_nodes_keeps_saving`, `faults/recovery/test_partitioned_saves.py`.
