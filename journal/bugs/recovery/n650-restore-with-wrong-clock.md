# N650, N691: a restore took its marks and version numbers from one node's clock

- **Found by.** The model testers of the core and of operations.
- **Symptom.** With that clock 8 h behind, an hour that had lost records was complete, and had version 1 a second time. With it
  8 h ahead, the next 8 hours of healthy input were partial.
- **Cause.** A restore or forced quorum ends its marks, and the hours whose numbers it skips, at the clock of the one node that records it.
- **Fix.** Only for a slow clock. That node reads the cluster's clock, and subtracts the time that its monotonic clock has advanced since.
  If the result is in a later interval, it extends the marks and hours. Of two clocks that disagree it trusts neither, and waits for a
  third; until then no watermark passes the earlier one. With right clocks, nothing is proposed.
- **Cost.** The command `CorrectRecoveryTime`, and up to 20 small requests per second while the time is open. Needs cluster version 4.
- **Test.** `faults/recovery/test_recovery_with_slow_clock.py` and `faults/operations/test_restore_clock.py`, whose cases with a fast clock fail.
- **Remains.** The correction ends with that node's process. A fast clock still marks too much: shortening the marks was undone, see N723.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
