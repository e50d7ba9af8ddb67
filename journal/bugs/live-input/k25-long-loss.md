# K25: a loss of over 62 days was marked only at its ends

- **Found by.** The model tester of recorded bugs.
- **Symptom.** An hour with records in the middle of a gap of 70 days had no mark.
- **Cause.** One row of a batch marks only 31 days at each end of its range.
- **Fix.** The tap splits a longer loss, and its retraction, into several rows. Nodes read stored batches as before.
- **Cost.** Each marked hour gets a version. It caused [N299](../upgrades/n299-long-gap-of-previous-release.md).
- **Test.** `test_long_loss_marks_its_middle` in `faults/known/test_known_marks.py`, and `crates/splitpath-record/tests/batch.rs`.
- **Still open.** A gap of over 366 days in a file keeps the old rule. IPFIX has no uptime, so that file equals one of a router that lost one message while its clock was set, and no time between the two dates has elapsed.
