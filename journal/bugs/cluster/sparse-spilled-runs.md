# A spilled flow took 342 bytes of disk instead of 25 (DP2)

- **Found by.** The model tester of the data path, on 0.5.0: 1.2M spilled flows get a record each minute, and 1% end each minute.
- **Cause.** A continued flow was only marked as removed from its spilled run, and spilled again. The few flows that had ended kept each whole run, and so its file, until their idle timeout.
- **Fix.** Once over half of a run's flows are removed, the slice loads the others too, and drops the run. They are spilled again. Each dropped buffer frees its range of the file with `fallocate`.
- **What failed.** The compaction alone left 351 bytes per flow, because the compacted flows then kept each file of 64 MiB. That remains so on a file system without holes.
  With freed ranges it was 199, because they kept the buffers that they shared with new runs. With one slice for each buffer it is 35.
- **Cost.** At most one further read and write for each flow that was continued.
- **Test.** `faults/data_path/test_spill_disk_space.py`.
