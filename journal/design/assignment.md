# Partition assignment

**Problem.** Owners need equal shares, and a change should move few partitions, because each moved partition is
reloaded from a checkpoint and its log processed again. Shares should also be few contiguous ranges: a holder serves
an owner by slicing its hashed data once per range, and every commit in Raft lists its ranges.

| option | balance | moved when one of N joins or leaves | ranges with 24 nodes |
|---|---|---|---|
| equal contiguous ranges, recomputed | within 1 | a quarter to half of all (calculated) | 24 |
| rendezvous hashing | standard deviation 7% at 24 nodes, 24% at 240 (calculated) | 1/N | about 3,900 (calculated) |
| move only the excess, shortest ranges first | within 1 | exactly that node's share | 24 at first, **1,005** after 240 restarts (measured) |
| the same, plus a home assignment (chosen) | within 1 | exactly that node's share | 24 whenever all nodes are up (tested) |

The first two were not built. The third is in the commit "control: add the state machine, membership and the public
interface".

**Wrong guess.** Releasing the shortest range first should have given a returning node the fragments that the others
had borrowed from it. But a borrowed fragment can merge with a neighbouring range, and the remainder of the division
goes to other nodes each time, so every restart left a few more fragments. The test expected at most 72 ranges.

**Choice.** The state keeps two assignments. The *home* assignment covers all members that are not draining, and changes
only when nodes are added or drained. The *current* one gives each available owner its home partitions first and lends
out the rest. Failures, which are frequent, then leave no trace. A node with a new disk inherits its predecessor's home.
While several nodes are down, a return can move more than the minimum; the property test bounds it at twice the share.

Growth one node at a time still fragments, because each new node must take a piece from every other:

| growth | ranges afterwards | per owner | partition moves in all | least possible in one step |
|---|---|---|---|---|
| 6 to 12 | 51 | 4 | 2,674 | 2,048 |
| 3 to 24 | 219 | 9 | 7,950 | 3,584 |
| 24 to 240 | 3,249 | 14 | 9,257 | 3,686 |

Applying one membership command takes 0.1 ms at 24 nodes and 0.5 ms near 240, in a test build. The fragments are why the
founding nodes enter in one command, and `nodes remove` drains all its nodes in one.

## Flap damping

A node is cut off for 10 s out of every 30 s, 20 times, in a cluster of 8. Without damping each cycle moves its share
twice, 40 times in all. With damping it moves 4 times (`flapping_node_moves_its_partitions_only_four_times`).

The first failure is not penalised, so that a reboot costs no capacity afterwards. A suppressed node still stores and
serves data; treating it as down would start needless repairs. Suppression is ignored when it would exclude more than
half of the nodes, since two network outages in a row would otherwise leave one node with all partitions.
