# A voter with an old disk

**Problem.** Raft assumes that a voter remembers its term and every entry that it acknowledged. A restored backup, a
rolled-back volume or a log cut at a corrupt record breaks that, and looks healthy from inside. With plain Raft, the
test `random_old_disks_and_partitions_lose_no_commit` loses an acknowledged command on its first seed.

| option | outcome |
|---|---|
| refuse votes until a leader has refilled the log | not built: after a restart of all nodes there is never a leader, and a deposed leader can do the refilling |
| a new id on every start | not built: the old ids hold the majority, so a restart of all nodes never recovers |
| a quorum read: ask n - majority + 1 other voters, adopt their highest term, vote for no log behind theirs | built; **loses a commit** in the case below |
| the same, plus a fence unless all voters answer (chosen) | passes all cases |

## Why the quorum read alone is not enough

The quorum read finds what was committed *before* it. But an acknowledgement that the voter has forgotten is still in the
leader's memory, and can complete a majority *afterwards*. With voters A (leader), X, B, C and D:

1. X acknowledges entry e. Only A and X have it.
2. X restarts with an old disk, and asks B, C and D. None has e.
3. B acknowledges e. A counts A, X and B, and tells the client that e is committed.
4. A and B are cut off. X, C and D elect a leader without e.

`forgotten_acknowledgement_does_not_complete_a_lost_commit` runs this sequence. It fails with the quorum read alone. The
random test does not find the case in its five default seeds.

If every voter answers, the leader is among them, and its log covers all that X ever acknowledged. That is the usual
restart, and it costs one round trip. Otherwise X waits 1.5 s and then *fences*: the voters that answer adopt a higher
term before they report their logs. Fewer than a majority, X's forgotten acknowledgement included, can then remain in
A's term. The price is one election when a voter restarts while another is unreachable.

The same hole exists for a forgotten vote, whose term X cannot know. The fence therefore skips 1,000 terms. This is an
assumption, not a proof: a candidate would have to win 1,000 pre-votes in a row while none of its vote requests reached
the voters that answered.

## Other findings

- The floor can be an uncommitted entry whose only holder then dies, which would block every election. A voter that
  is behind its floor and has no leader reads again. Each quorum read is sufficient by itself, so it keeps the lowest floor.
- The quorum read learns of a change of voters only if a majority of the *former* voters has stored it. openraft adds or
  removes a single voter without a joint configuration. The simulator grew four voters to five with only two of the four,
  restored the old disk of one of those, and lost a commit. Every change now passes through a joint configuration.
- An old disk also has an old list of voters. The quorum read follows the list in the most advanced log that it has seen.
- A first design for `has_joined` counted a stored vote. The simulator then wiped the founder between its votes and its
  first entry, and no cluster was ever created. Only a log entry or a cluster id counts now.
- Removing the recovery makes five of the eight tests in `tests/cluster/recovery.rs` of that time fail; removing only
  the fence makes one fail.
- Two voters with old disks at once can vouch for each other. They must answer while they recover, or a restart of all
  nodes would never finish.

## The override

With three voters, one lost and one restarted, a majority runs but safety cannot be proven. With a majority lost, Raft
itself stops. One mechanism serves both: the survivor with the most advanced log is sent one entry, as if from a leader
of a higher term, that makes the survivors the only voters. It needs no restart and no editing of files. Each copy of the
state carries a checksum of its history, so a node that had applied a lost command stops instead of diverging.

A cluster of four uses four voters, although that tolerates no more failures than three. It lets a restarted voter
recover with one of the others missing.
