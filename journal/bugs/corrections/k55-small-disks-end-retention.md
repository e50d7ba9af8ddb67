# K55: a few small disks ended retention on all nodes

- **Found by.** The model tester of the recorded bugs.
- **Symptom.** With two of five disks full, a reply a minute after its request was not joined.
- **Cause.** The fullest node moved the floor, although the others could take all writes.
- **Fix.** Nodes with under half of the median capacity do not move it, as long as three other active nodes are up, in two zones
  if there are zones.
- **Cost.** Such a node stays full until its log expires by age.
- **Test.** `test_full_minority_of_nodes_does_not_prevent_join`.
