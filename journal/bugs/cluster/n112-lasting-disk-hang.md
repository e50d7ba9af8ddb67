# N112: a disk that stayed hung stopped corrections and all reports

- **Found by.** The model tester of the core.
- **Symptom.** After about 8 reports, a correction stayed at 67%. With a hung `storage/` or `reports/` on the leader, reports
  stopped.
- **Cause.** Abandoned reads and writes blocked all 32 I/O threads, which also computed sums, filters and publications.
- **Fix.** Work without disk access, including reads of a publication in memory, runs on the urgent threads. A leader whose disk
  probe, or read of an hour for a correction, hangs for 30 s transfers the leadership. Each stage of a correction at first waited for
  that. Once a read has hung for 1 s, it now downloads the hour from a peer.
- **Cost.** Up to 8 urgent threads on a small node. `versions verify` fails on a node once one read of a report has taken 15 to 30 s.
- **Test.** `faults/storage/test_lasting_disk_hang.py`, `test_verification_exits_beside_hung_disk`,
  `test_correction_does_not_wait_for_hung_disk`.
