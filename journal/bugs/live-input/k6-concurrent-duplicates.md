# K6: a live tap and a command saved the same records

**Found by.** The model tester of recorded bugs.

**Symptom.** 240,000 bytes for 120,000, marked as partial. After both were killed, `tap --until` or `taps retire` published
176,000 bytes as complete.

**Cause.** Nothing ordered the two writers between the comparison of a file and its commit. Only the command and the live
tap's next run compared the two streams afterwards.

**Fix.** The command reserves the times of its files in the control state, and compares them only after the live tap's
position has acknowledged that. A live batch with a record of those times requests the release of the ledger's lock, and is
compared after it. The command commits the part that it has sent, backs off, and compares the file again. A silent command is
sealed. As a fallback, any later process of the link compares the streams and marks duplicates, and `taps retire` runs one.

Retracting duplicates was rejected: the log can take back only whole blocks, which also hold records without a copy.

**Cost.** About 1 s for each 16 files beside a live tap. Under contention, the live tap waits up to 12 s, and the command takes
up to about three times as long. `taps retire` needs two nodes if the link has retained files that were sent beside a live tap.
Only marked: duplicates below cluster version 4, and after a wait of 12 s, which must stay below a standby's timeout.

**Test.** `test_file_beside_live_tap_*` in `faults/known/test_known_repeats.py`; `check_concurrent_repeats` in
`crates/splitpath/tests/cluster/repeated_input.rs`; `files_count_once_if_the_lock_is_released_after_every_batch`.
