# N657: one future date extends the marks of a loss to that date

- **Found by.** The model tester of the core.
- **Symptom.** After a restore or release, all intervals of the link were partial for 400 days.
- **Cause.** A batch header has only the latest time of the whole stream, which is the only bound on the times of lost batches.
- **Fix.** The header also lists the long times in which the stream has no record (`StreamTotals.gaps_ms`), and a loss does not mark
  them. A bound from the clock or the watermark was rejected: it would leave lost records beyond it unmarked.
- **Cost.** A few bytes in the headers of such streams.
- **Test.** `faults/recovery/test_loss_beside_future_record.py`.
