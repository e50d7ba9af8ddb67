# F8: after a withdrawal, a file with repeated starts restored too few bytes

**Found by.** The model tester of files.

**Symptom.** 2,912,186 bytes for 3,000,000.

**Cause.** Without its predecessor, a flow's first record got the file's earliest start, and so other pieces.

**Fix.** If such a record has both saved and new pieces, the file is refused until the file before it is sent first.

**Cost.** One more step for the operator. If all its pieces are withdrawn, its bytes are exact, but can shift between those
intervals.

**Test.** `faults/files/test_repeated_starts.py::test_withdrawn_interval_is_restored_exactly`.
