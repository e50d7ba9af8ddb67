# N650, N691: a restore took its marks and version numbers from one node's clock

- **Found by.** The model testers of the core and of operations.
- **Symptom.** With that clock 8 h behind, an hour that had lost records was complete, and had version 1 a second time. With it
  8 h ahead, the next 8 hours of healthy input were partial.
- **Cause.** A restore or forced quorum ends its marks, and the hours whose numbers it skips, at the clock of the one node that records it.
- **Fix.** That node then reads the cluster's clock, and subtracts the time that its monotonic clock has advanced since. If the result
  is in another interval, it moves the end of the marks and hours there. Of two clocks that disagree it trusts neither, and waits for a
  third; until then no watermark passes the earlier one. After shortening the marks it keeps checking until the cluster's clock has
  passed its own first reading, in case the other clocks were the slow ones. With right clocks, nothing is proposed.
- **Cost.** The command `CorrectRecoveryTime`, and up to 20 small requests per second while the time is open. Needs cluster version 4.
- **Test.** `faults/recovery/test_recovery_with_slow_clock.py` and `faults/operations/test_restore_clock.py`.
- **Remains.** The correction ends with that node's process. Hours that are published before it keep their marks.
