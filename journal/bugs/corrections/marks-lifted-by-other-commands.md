# A move, a withdrawal or a tolerance lifts the mark of a gap (CO5 to CO7, CO10, CO11, TP7, TP9, OP4, TP15, J11)

**Found by** the model testers of the core (CO), of taps (TP) and of an operator's work (OP4). J11 was admitted by the manual.
In each case, an interval was measured with 10 to 83% of its bytes.

| id | cause | fix |
|---|---|---|
| CO5 | `--until` had closed every run of the source, so the run before a gap arrived closed | An end with marks arrives as `Unknown`, which only its successor lifts |
| CO6 | The run before a gap was removed, and the gap with it | A *kept gap*: a doubt that marks only while the later run follows no other. The missing messages join that run, and so lift it |
| CO10 | Another router's moved run became the successor of the link's own end | The same kept gap |
| CO11 | The findings of withdrawn messages stayed on the source | Their missing runs move, and are lifted by those messages |
| CO7 | A loss named only the tap of its stream | From cluster version 6 on, each reported loss follows the retained moves |
| CO4 | The opposite error: after a move, a live link's marks did not change. The proof had read batches that no plan had, and nothing asked for one | A proof that is ahead of the plan asks for one. faults/core/test_marks_after_move_of_live_link.py shows it |
| TP7 | The profile at the *end* of the later run explained the gap before it | The profiles at both ends of the gap must |
| TP9, OP4 | A retirement applied to an end up to 10 minutes after it | Before a gap, it must lie within that gap |
| TP15 | A declared stream could begin 10 minutes after the link | 1 minute, which is the reordering of export times |
| J11 | `--until` closed each domain within 10 minutes of the last message | The tolerance follows the domain's own pauses and rate. A first version also compared it with other links' routers, and marked a healthy one with a slower clock |

Permanent marks would have been simpler for CO5, CO6, CO10 and CO11, but the missing file could then never lift them.
The kept gap is stored under the cause `LateStart`, which no doubt had, so the format is unchanged.

**Tolerances that stay,** each with the two inputs that it cannot tell apart:

- A domain with under 10 minutes of messages keeps the 10 minutes of `--until`. A probe that exports one burst every 5 minutes looks like one that has failed after its first burst.
  `test_until_marks_domain_that_failed_in_last_minutes[sent-for-five-minutes]` is that expected failure.
- An exporter that never returns can send for 10 minutes after its retirement, but only records that end within a minute of it, as in a last flush.
  The first version compared only export times, so a router that carried the link for 5 more minutes and then failed had no mark (TP9, `test_retirement_explains_no_silence_after_later_packets`).
- The numbers of a retired exporter that returns can skip any count. It may have exported to another collector, or its messages may be lost.

**Cost.** An idle declared domain that first sends over a minute after the others marks the link's first intervals, until its profile has a date.
A loss of batches that were saved after a move also marks that move's destination. 1,500 declared seeds of the input model have the same two failures before and after.

**Tests.** faults/core/test_gap_marks_after_move.py and test_loss_after_move.py, faults/mappings/test_dated_declarations.py,
faults/remedies/test_gap_after_retirement.py, and the last four tests in crates/splitpath-proof/src/tests.rs.
