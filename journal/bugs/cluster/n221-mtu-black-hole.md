# N221: one node behind an MTU black hole stopped all reports

- **Found by.** The model tester of the core.
- **Symptom.** With packets above 1,500 bytes dropped for one node, no report appeared. The node kept its partitions or its term.
- **Cause.** Heartbeats were small enough to pass.
- **Fix.** A poll and its response carry 9 KiB of padding every 10 s, and whenever a node reconnects. Such a node is then down,
  and such a leader resigns.
- **Cost.** About 2 kB/s for each node.
- **Test.** `faults/storage/test_mtu_black_hole.py`.
