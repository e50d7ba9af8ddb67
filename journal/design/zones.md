# Zones and placement

**Problem.** With nodes at two sites 80 ms apart, the loss of one site destroyed 129 saved batches, even with alternating
node names: a remote node that was slow for a moment was replaced by a hedge to a local one.

## Who may give up the second zone

| option | outcome |
|---|---|
| never | the loss of one of two sites stops saving until an operator acts |
| the tap, after a timeout | a site that is cut off saves alone, and its destruction then loses saved batches |
| the tap, by a Raft command (chosen) | only the side with the majority can. The other side spools |

The stream's entry in the control state records which pairs of nodes can have saved a batch. A seal therefore needs answers
from only one zone, which lets a standby take over from a destroyed site. The price is a pause when a zone goes: the
tap's 3 s timeout, and an election if the leader was there. The worst save in the cluster test took 4 s.

## Hedges

With three eligible nodes, two slow ones delayed a save until the tap had replaced one, about 5 s. There are now four.
With zones a hedge must stay in the zone of the copy that it replaces, so there are three for each copy. Each further
eligible node must be considered by a seal after a restart, which is why not all nodes are eligible.

## Spreading second copies

Choosing a node for each batch would turn every inventory from one range into thousands, and every read into as many
requests. A busy tap instead moves its second copy every 5 minutes, over 8 nodes. Taps at the same step of the rotation
use different nodes.

## Bytes between zones

One holder used to hash a chunk for all owners, so half of the decoded records would cross between two sites. Now the copy
in each zone serves that zone's owners, and both hash the chunk. Five local processes, with two nodes and two taps in each
of two zones, took 899,787 flows:

| crosses zones | bytes | per flow |
|---|---|---|
| second copies of batches | 26,356,628 | 29.3 |
| everything between nodes: totals, checkpoints, reads, Raft | 4,329,688 | 4.8 |

These are payloads, without TLS and TCP. With three zones, the owners in the zone without a copy still read across.
