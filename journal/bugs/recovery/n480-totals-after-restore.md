# N480: after a restore, a tap with its spool counted running totals again

- **Found by.** The model tester of operations.
- **Symptom.** A restored hour was complete with 1,200,000 bytes for 600,000.
- **Cause.** The position's segment was deleted, so the totals were cleared. The snapshot gave an anchor, so the handover did not make the next totals bases.
- **Fix.** A snapshot that ends with the position's messages keeps its totals. Wherever totals are cleared, also for a damaged snapshot, the next ones only set the bases, with a mark.
- **Cost.** A damaged snapshot loses one increase of each flow, where it counted the whole total again as an estimate.
- **Test.** `faults/operations/test_restore_with_kept_spool.py`.
