# N651: one slow clock and the restart of another node deleted the log of a backfill

- **Found by.** The model tester of the core.
- **Symptom.** The floor passed a backfill seconds after it was saved, and a late half stayed unjoined.
- **Cause.** Of two clocks, the earlier one counted. It also dated checkpoints, which were days old once the third node was back.
  The same reading ended the marks of a stream that was sealed after a loss.
- **Fix.** A reading has both medians. The later one dates checkpoints. The earlier one still expires them, and bounds
  watermarks. For the marks, see N721.
- **Cost.** While only two nodes answer, one fast clock delays expiry by its error.
- **Test.** `faults/recovery/test_slow_clock_beside_restart.py`.
