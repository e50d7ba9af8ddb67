# F14: a live tap counted the running totals of files again

**Found by.** The model tester of files.

**Symptom.** 9,000,000 bytes for 6,000,000, complete.

**Cause.** The live collector starts empty, so a flow's first total is one record from the flow's start. Only equal records
were left out.

**Fix.** If the input has running totals, `LiveCheck` subtracts the saved pieces that follow each other from the record's
start. If other pieces of a file overlap the rest, all its intervals are marked.

**Cost.** The nodes return all pieces of the keys of such a batch. The rest is an estimate, because the log does not return
packets.

**Test.** `faults/files/test_file_totals.py::test_totals_continue_from_file`;
`crates/splitpath-source/tests/live/backfill.rs`.
