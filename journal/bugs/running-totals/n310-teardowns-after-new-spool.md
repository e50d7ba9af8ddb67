# N310: teardowns add nothing after a move to a new spool, if the firewall's clock is behind

- **Found by.** The model tester of the repairs of regressions.
- **Symptom.** 1,002 of 2,002 bytes with a clock that is 10 minutes behind. A replay of old events loses its teardowns in the same way, in partial intervals. With a right clock, all bytes count.
- **Cause.** A new spool declares the history unknown up to the tap's time, and that is compared with the exporter's times.
- **Fix.** The bound is the latest saved export time of the sessions with running totals, if that is earlier than the tap's time.
- **Cost.** None.
- **Test.** `faults/live/test_teardowns_after_new_spool.py`.
- **Still open.** The bound is shared by a tap's exporters, because the keys of the totals are hashes. Beside an exporter with a right clock, the teardowns are still lost and marked. A bound for each session was not tried.
