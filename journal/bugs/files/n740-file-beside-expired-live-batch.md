# N740: past retention, a file counted twice beside live input that followed the command's start

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** 16,000 of 8,000 bytes, without a mark.
- **Cause.** Past retention only the live tap's position shows its input, and every round used the position from the run's start.
- **Fix.** Each reservation returns the position of the batch that has acknowledged it, or else that of the last sealed stream. The round adds its times and epochs.
- **Cost.** None. If the acknowledgement times out, or before the upgrade from 0.3.0 is finished, the position can still be outdated (read, not run).
- **Test.** `faults/engine/test_file_beside_expired_live_batch.py`.
