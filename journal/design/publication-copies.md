# Spreading the copies of a publication

**Problem.** With 50 nodes and an hour of 106 MB, the leader's machine sent 86 MB/s for 6 s, and its tap dropped datagrams
([FS1](../bugs/publications/leader-sent-most-copies.md)). A broadcast tree existed, but most copies bypassed it:

- The twelve children of the first holders took the file from whichever holder answered first.
- Only the newest publication used the tree. A mark that followed the hour sent all nodes to the holders.
- With packs, a parent had the publication's own file before its packs, so its children took those from the holders.
- The spare peers of the leader's own copies started at once for the small last file, and fetched all packs from the leader.
- The tree ignored zones, and nothing limited a copy's rate.

## Options

| Option | For | Against |
|---|---|---|
| Random peers that have the file, as in BitTorrent | No parent to wait for | Needs an inventory of who has what, and bounds nothing |
| A chain in each zone | Each node sends once | 333 hops in a zone of a cluster of 1,000 |
| **A binary tree in each zone, file by file, at 16 MB/s** | A node sends at most 32 MB/s inside its zone. A child is one pack behind its parent | A parent without the file delays its subtree by 5 s for each level above it, once |

A zone without a first holder gets one copy from another zone. The leader sends all files of a publication to the same two peers, one of them in
another zone, and asks spare ones for packs only after 1.3 s. Only the newest 16 publications are paced, so an empty disk is filled at full speed.
A query does not wait for the tree: it fetches the files that it needs from a first holder.

## Measurements

`no_node_sends_many_copies_and_few_cross_zones`: 24 nodes in three zones, a version of 10 MB and a small publication after it. In copies:

| | most from one node | across zones |
|---|---|---|
| before | 11.1 | 14.1 |
| after, three runs | 4.4, 4.1, 4.0 | 2.8, 2.0, 2.0 |

Two of the leader's copies precede the commit. It has not been measured on separate machines.
