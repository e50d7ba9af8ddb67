# F19: a withdrawal erased the mark of a missing file

- **Found by.** The model tester of files.
- **Symptom.** An interval with a missing file was complete with 1,166 of 10,000 bytes.
- **Cause.** A withdrawal forgot each gap that it touched.
- **Fix.** A withdrawal only removes its part of a mark, which a file next to the gap restores.
- **Cost.** Collector version 4 lists the withdrawn parts.
- **Test.** `faults/files/test_withdrawn_gap.py`; the seeded test in `crates/splitpath-source/tests/files/marks.rs`.
