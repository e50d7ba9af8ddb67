# N261: records of the uncounted meter were dropped although they were no copies

- **Found by.** The model tester of input.
- **Symptom.** 30,000 or 300,000 of 600,000 bytes in measured intervals.
- **Cause.** The copy filter compared only the times of the two meters, and ignored the forwarding status.
- **Fix.** Discarded packets have [their own choice of meter](n356-dropped-packets-of-both-meters.md).
- **Cost.** None.
- **Test.** `faults/live/test_unequal_meters.py`.
- **Still open.** A counted meter that sees only a part of the packets leaves no mark. A comparison of both meters was tried, and [undone](n357-meter-balance.md): for up to an hour, a meter with a long active timeout looks the same, so it needs marks that can be lifted.
- **Second attempt.** Each hour was compared 65 minutes after its end: the dropped records within it, less 128 bytes of encapsulation per packet, against all counted records that overlap it.
  That marked a subset, and not an active timeout of 30 minutes. But it left the last two hours unmarked, and marked exact hours for good if the router replicates packets or the counted meter has an active timeout of 4 hours. It was not kept.
