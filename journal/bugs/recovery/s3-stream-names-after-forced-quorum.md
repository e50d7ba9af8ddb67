# S3: batches after a forced quorum were acknowledged and not stored

**Found by.** The model tester of storage.

**Symptom.** A file of 120,000 bytes exited 0, and the complete hour had 120 bytes.

**Cause.** Only a restore skipped stream epochs. After a forced quorum, or in a new cluster on an old `storage/`, a tap
reopened a name that nodes still held.

**Fix.** A forced quorum that can lose commands commits `RecordRecovery`: epochs continue from the Unix time, for taps that are added later too,
and paused streams are sealed. `storage/cluster-ID` ties the batches to their cluster. Nodes still do not compare the writer
of a batch, which would change the segment format.

**Cost.** A new command at cluster version 4. During an unfinished upgrade, only a forced minority skips names, by the older
`RecordRestore`. A node of 0.3.0 would not record even that, so the command refuses a minority until its most advanced voter is
upgraded, which needs no leader. The command of 0.3.0 has no such check.

**Test.** `faults/storage/test_forced_quorum_streams.py`.
