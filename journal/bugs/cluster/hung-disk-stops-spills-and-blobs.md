# One hung disk stopped all reports, or slowed them and leaked memory (DP1, DP4, DP6)

- **Found by.** The model tester of the data path, on 0.5.0, with `fsfreeze` on a follower's ext4 image.
- **Symptom.** If that node spilled, no report came while the hang lasted (DP1). As the only node of its zone, it delayed a backlog's report from 11 s to 88 s (DP4).
  It also grew by 2.4 MiB/s beyond its budget (DP6).
- **Cause.** Only an error made a disk count as failed. A join wrote spill files on its own thread, without a timeout. Each blob was offered to the hung disk first,
  waited 6 hedge delays for it, and stayed in that node's memory until the disk answered.
- **Fix.** `DiskMonitor` counts the pending reads and writes of blobs and spill files, including syncs and deletions. If one kind has made no progress for 10 s, the
  disk hangs: blobs and spills are refused at once, queued blobs are dropped, and an alarm names `nodes drain`. The first completed access ends that.
  Joins access spill files through other threads, so they can abandon an access.
- **Rejected.** A timeout for each access, or the age of the oldest one: a disk that is merely slow, with a long queue, would then refuse all blobs, on all nodes at once.
- **Cost.** One copy of each spilled buffer, and a thread switch for each write and uncached read. Cached reads stay on the join's thread (`preadv2` with `RWF_NOWAIT`).
  A hang still delays a report once, by up to 10 s.
- **Test.** `test_spill_on_hung_disk.py`, `test_hung_disk_in_own_zone.py` and `test_memory_beside_hung_disk.py` in `faults/data_path`. `fsfreeze` cannot hang reads, so
  a unit test in `spill_threads.rs` does that.
