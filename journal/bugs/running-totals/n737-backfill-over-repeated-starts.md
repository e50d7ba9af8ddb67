# N737: a backfill over a live tap's first records counts deltas with repeated starts twice

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** An hour has 2% to 20% too many bytes, without a mark. 0.3.0 has it too.
- **Cause.** The live tap has no predecessors, and spreads each flow's first delta from the flow's start. The file's copy has the right start, and is neither matched nor refused. Probably `find_other_start` lacks the saved pieces before the file's own intervals (read, not run).
- **Still open.** An attempt let `find_other_start` accept a live record whose earlier pieces were not read. It made one of the three cases pass, and was dropped. Why the other two still count twice was not traced.
- **Test.** `faults/live/test_files_over_change_of_input.py`.
