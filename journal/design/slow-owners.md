# Slow owners get smaller shares

**Problem.** Every report waits for the last owner. In [a whole hour](../measurements/whole-hour-of-0.5.0.md) that one took 3 to 5 times the median, and in most steps it was the same machine,
which lost 27 to 35% of its time to the hypervisor. Shares followed only the cores and the taps' bytes.

**Choice.** Just after a checkpoint, and at most every 5 minutes, the leader compares the owners' join times. It stores a *slowdown* for each slow one, which divides its weight (cluster version 6).
The slowdown is the smaller of two ratios to the median: that of the owner's time, scaled to a full share, and that of its time per byte of its own input.
A sample in which partitions have moved is discarded, so a failure or the change itself starts no further change.

| Option | Result |
|---|---|
| Repeat the last owner's step on an idle one | Not built. The second owner must load a checkpoint and replay up to 10 minutes, which took 80 s after the site's loss, against a tail of 4 s |
| Weights in proportion to the speed of every node | Not built. Each sample's noise would move partitions, and a fast node with little memory would get too many |
| Time per partition | In a model of 24 owners with one hot partition, **50 of 50 samples moved partitions.** An owner releases its shortest ranges first, so each new owner of that partition passed it on |
| The same, but a share grows only in steps of 1.4 | Still 50 of 50. My guess was that the former owner took the partition back; in fact it went round all owners |
| **Time per byte of the owner's input** | No move for the hot partition. Owners that are 3 and 5 times slower lose their excess in one move, after which the last takes under 1.5 times the median |
| Only the time of the whole share | A node with many cores joins an ordinary step on one thread, so it would look slow and hand its share to smaller nodes. Only the time per byte would count a small node's few cores twice in a backlog. So both must be high |
| Restore the full share below a ratio of 1.2 | An owner near the threshold of 1.4 oscillated under a noise of 8%. With 1.1 and steps, it moves at most 4 times in 200 samples |

The model is the test in `coordinator/slowdowns.rs`, which uses the real state machine.

**On real processes.** [measure.py](../experiments/slow-owner/measure.py) sends 400,000 flows/s to five nodes, and stops one of them for 30 of every 40 ms. In one run on a busy machine, that node's join took 2.6 to 5.1 s
in the first ten steps, and the others' about 0.9 s. After 5 minutes it got the slowdown 3.68. In the last three steps it took 1.0 to 1.8 s, and the others 1.0 to 2.5 s.
The run's report was not checked: its data filled the memory that the test was given, which killed three nodes shortly before the end.

**Limits.** The first change comes after 5 to 20 minutes. A machine that is slow only in single steps is not helped, and neither is the owner of a hot key. Fetching and committing are not measured.
The other owners need more memory: with one of three nodes at the least weight, each has 44% of the flows instead of 33%, which is less than while a node is down.
