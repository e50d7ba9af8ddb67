# N657: one future date extends the marks of a loss to that date

- **Found by.** The model tester of the core.
- **Symptom.** After a restore or release, all intervals of the link were partial for 400 days.
- **Cause.** A batch header has only the latest time of the whole stream, which is the only bound on the times of lost batches.
- **Fix.** Not tried. A bound from the clock or the watermark would leave lost records beyond it unmarked, which is worse than a false mark.
  An exact bound needs each batch's own times outside that batch, and so a new format.
- **Cost.** None.
- **Test.** `faults/recovery/test_loss_beside_future_record.py`, which fails.
