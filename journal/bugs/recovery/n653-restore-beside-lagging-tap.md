# N653: a restore did not mark the lost backlog of a tap that was behind the published hours

- **Found by.** The model tester of the core.
- **Symptom.** A tap was restored with a past `--from`, and saved its backlog after the backup. After the restore, those bytes were
  missing without a mark.
- **Cause.** The marks began no earlier than the time that all watermarks had reached, although it was reached without this tap.
  The loss of a live stream's last batches had the same fault.
- **Fix.** That time counts for a tap only once it has advanced since the tap was added or restored. Until then, the marks begin
  at the tap's own watermark.
- **Cost.** One number per tap in the control state. Needs cluster version 4 at the time of `taps add` or `taps restore`.
- **Test.** `faults/recovery/test_restore_beside_lagging_tap.py`.
