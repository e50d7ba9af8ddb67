# Figures of one export with several links

**Symptom.** A tap of four links that was stopped for 13 s gave one gap of 15,605 records. `statement` said 4 gaps and 62,420. `status` showed
`0 B` for the extra links, and put an interface's bytes from before its mapping beside its new link.

**Cause.** Each link decodes the whole export, and so states each loss. Nothing stored said which links belong together. A restart
decodes the spool again, and the interface totals outlived the change of mappings in it.

**Fix.** A tap with several links stores the name of its first link in each link's registration. In a sum, equal counters of one hour count once among those links.
Interface totals start again with the mappings and state their start, and only the first link lists exporters.

| rejected | why |
|---|---|
| Only the first link gets the counters | A statement of the other links would have no size for its loss |
| Equal counters count once, whatever the tap | 24 routers that each lose one datagram in a switch's outage would count as one |
| The maximum among related links | The registration has no dates, so it would be wrong after a link has moved to its own process |

**What remains.** A link that joins a process in the middle of an hour with losses has other counters than its siblings, and is added to them in that hour.
So are links whose tap has not started since cluster version 5. Only these diagnostic counters are affected.

**Test.** faults/test_shared_export.py.
