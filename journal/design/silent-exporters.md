# Losses that no sequence number shows

## Problem

With one of a link's two routers silent, half the rate was billed as complete. So was a link whose router gave egress
interface 0, or renumbered its interfaces. A mark blocks a bill, so healthy links must stay unmarked and a mark must be liftable.
In 0.2.0, marks could only be added.

## Lifting a mark

| option | result |
|---|---|
| a counter per cause, and a counter of lifts | changes eight stored formats: batches, segment indexes, the plan, sums, versions, seals, spools and backups |
| a declaration in the link settings, applied by statements | needs the cause in each version too, and hourly reports would stay marked |
| **a retraction: the same loss with negated counters** | no format changes. Sums wrap, and a lifted hour equals one that never had the loss |

Two traps. Losses of one range in one batch shared one mark, so lifting one would have lifted both: retractable losses now carry
their own count. And a withdrawal removes marks that the tap may still retract: a version clamps negative sums to 0.

The operator's declarations are options of the tap, like the mappings that they concern. The price is a restart of a live tap.

## Finding a silence

| option | result |
|---|---|
| wall time since the last message | says nothing about files or a backlog |
| export time against the other exporters' | one wrong clock marks and lifts hours with every message, and files that come router by router look silent |
| **sets of intervals per observation domain** | independent of order and clock. The expected marks are computed again per batch, and the difference is sent |

The state is in the live position, not in the spool's snapshot. It must be saved atomically with the marks, or a standby would
retract marks that were never made.

The thresholds are judgements, not measurements: no capture that is available has a silent line card.

| threshold | reason |
|---|---|
| 1% of the link, for 3 intervals from the first or 6 after a pause | a backup path with occasional flows is not steady |
| 2 silent intervals | two exporters never begin an interval at the same moment |
| a peer must have shared the link before | otherwise a failover, or a standby that sees another source address, marks for ever |
| unknown interfaces above 2% of the domain's bytes | measured against the link's bytes, a router's discarded packets would mark every quiet link on it |
| that share uses the median of recent intervals as its least denominator | an interval's first records are short flows, among which discarded scans dominate |

## Files that are sent again

A withdrawal removes marks, and resent files are decoded with a separate exporter state. That state was created anew for each file
that did not follow the last one, so two resent files around a missing one left no mark. The state's marks now carry over until the
next withdrawal. A black-box test found this; the decoder's own tests had passed.

## Retractions after a withdrawal

Clamping was not enough: a retraction of a withdrawn mark cancelled any later mark of its interval. And a resent range alone
lacks the history that shows a silence, so it came back unmarked. Four tests reproduced this, for silences, gaps and refused files.

| option | result |
|---|---|
| a separate counter for each cause | not built. It changes the stored formats, and equal causes would still cancel |
| the coordinator drops retractions in withdrawn time | not built. It cannot tell whether the mark preceded the withdrawal |
| **file sources remove the ledger's withdrawals from their marks** | chosen. The intervals of resent files are added to the main state, which marks them again |

A socket tap sees the ledger only at its start, and still retracts withdrawn marks.

## Relays

NetFlow's uptime tells routers behind one socket apart. IPFIX has only sequence numbers, and a false split would hide a loss. So it
splits only at a distance that no loss can explain. If one such session announces sampling, the others stop counting as exact.
Two IPFIX routers with nearby numbers stay one session. They were expected to show as gaps and restarts, but a test showed that the
one with the lower numbers passed as reordered, unmarked. A message now counts as a gap if its number is earlier and its export
time later than those of the sequence, or if it is over 4,096 numbers behind.
