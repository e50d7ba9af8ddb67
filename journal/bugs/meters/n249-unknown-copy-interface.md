# N249: copies counted twice if one meter stated interface 0

- **Found by.** The model tester of input.
- **Symptom.** 1,200,000 or 1,800,000 bytes for 600,000 in measured intervals.
- **Cause.** The two records belong to different interface pairs, and each pair counts its first meter.
- **Fix.** Once a link has such a record, or a reverse half, it samples its counted flows. A flow that both meters count at the same time in different pairs marks that time.
- **Cost.** About 800 KiB for such a link, and one hash for each record. [N351](n351-discarded-packet-of-flow.md) narrows the evidence.
- **Test.** `faults/live/test_unknown_copy_interface.py`.
- **Still open.** The result is marked, not exact. A pair with interface 0 also has the router's own traffic, which must count, so only a table of all flows could tell the copies. Beyond 16,384 flows in 2 minutes the table is a sample, and can miss a few copied flows.
