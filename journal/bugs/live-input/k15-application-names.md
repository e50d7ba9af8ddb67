# K15: a takeover lost the application names

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 60,000 of 120,000 bytes were `other` instead of `file-sharing`, with no mark.
- **Cause.** Only the position reached a standby. It is in every batch header, so large state was left out.
- **Fix.** A live tap stores such state in blobs whenever it has changed: the *decoder checkpoint*. A takeover reads it, and keeps
  a copy in its spool for restarts. The position has the time of the latest renaming, so of two names the standby keeps the later
  one. At equal times the checkpoint wins if the position's digest of the names shows that it is not stale.
- **Cost.** Cluster version 4. A name is stored up to 2 s after its announcement, and only while there is a leader. A takeover that cannot read the blobs within 10 s goes on without the names, and logs that.
- **Test.** `test_application_names_continue_after_takeover`, `test_renamed_application_continues_after_takeover` and
  `faults/live/test_decoder_checkpoint.py`.
- **Still open.** Names that reached only the active tap are lost without a checkpoint: before `finish-upgrade`, whose nodes cannot store one, and in the cases under Cost. Making saves wait for the checkpoint was not tried: they would stop without a leader.
