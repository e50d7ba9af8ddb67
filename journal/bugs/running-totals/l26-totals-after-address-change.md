# L26: running totals counted again if the export's source address changed

- **Found by.** The model tester of live taps.
- **Symptom.** One tap counted 110,000 bytes for 60,000. Datagrams that were lost at the change left no mark.
- **Cause.** Sessions and totals are keyed by the address.
- **Fix.** A session that continues the numbers of another address keeps that address for its flows. With a gap, an IPFIX export at a new address equals that of an added router ([N80](n80-added-router-totals.md)).
  So the tap marks the gap and the totals that it counts whole, and lifts that mark if the old session continues.
- **Cost.** Collector and position 4. If a new router replaces one with the same domain id within an hour, and has higher numbers or older flows, the mark stays.
- **Test.** `faults/live/test_total_continuity.py`, and `continuity.rs` in `splitpath-source`.
