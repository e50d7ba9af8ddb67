# Three kinds of long records were still billed (J18)

**Found by** the model tester of marks, in [the fix of J18](long-records-and-uptimes.md). Each had records of 30 minutes, and was billed without a mark or an acceptance.

| input | cause | fix |
|---|---|---|
| Deltas against a declared 60 s, after one pair of short records with equal key and start. 6 Mbit/s were billed for 1 | The pair set `has_repeated_starts` for good, so each long delta was taken to lack its predecessor, and was shortened | That needs a continuation of at least half the timeout within the last one to two hours. The saved profile has that duration already, so it outlasts a restart |
| Totals under an announced timeout of 1,800 s | The announcement confirmed the first totals, so they stated nothing, and a bill reads only declared timeouts. Continuations stated nothing either | First totals within a known timeout, and continuations within an announced one, state `LongRecord` |
| A firewall's updates against a declared 60 s | Updates never stated their duration | An update states it if it has the firewall's usual interval, and no connection had updates at a regular interval during its time |

**Rejected.** Leaving `has_repeated_starts` unset after short records: the tracking of halves and the comparison of files need it at once.
Stating every long update, or every one with the usual interval: an update can follow an idle time, and idle connections can be the majority on a healthy firewall.

**Limits.** Two concurrent flows with equal starts, whose ends differ by half the timeout, still count as a repetition for up to two hours.
A firewall's long updates are not stated for one refresh interval after the first one, nor while other updates follow their predecessors by 30 to 130 s.

**Cost.** Not timed. Deltas and totals under 128 s take no new branch, and an update takes a few comparisons. No format has changed.

**Tests.** faults/bills/test_unstated_long_records.py.
