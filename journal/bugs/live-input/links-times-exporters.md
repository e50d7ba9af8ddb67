# Each link stored the state of all the tap's exporters (LM4, LM5, OP11, OP12)

- **Found by.** The model testers of limits and of an operator's work, on 0.5.0.
- **Symptom.** 100 links and 80 domains at 800 records/s wrote 197 GB of log and 16 GB of archive per node and day (LM4). With 240 links and 384 domains, the positions
  filled the control state, and the tap fell behind with 9 to 14 GB (LM5). A gap of one router marked the links of all others (OP11), and `detect` proposed no `domains` (OP12).
- **Cause.** Each link's batches, position and proof had every session of the tap. The coordinator counted ranges before joining them, so it stored a checkpoint for every 16,384 batch parts.
- **Fix.** See [the design](../../design/exporter-scope.md). It takes effect at cluster version 6.
- **Cost.** A quiet link of a quiet tap with many links saves every 10 s at worst, instead of every 0.75 s. A takeover waits up to 5 s for the positions of the tap's other links.
- **Test.** `faults/sizes/test_live_links.py`, `faults/live/test_own_exporters.py` and `faults/remedies/test_foreign_exporter.py`.
