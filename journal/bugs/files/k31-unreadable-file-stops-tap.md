# K31: one unreadable file ended a watching tap

**Found by.** The model tester of known issues.

**Symptom.** A file with mode 000 made the tap exit, so all reports waited.

**Cause.** Every system error was fatal.

**Fix.** A file that cannot be opened or read is refused and marked. One that cannot be moved is logged, and not listed again by
that process.

**Cost.** A transient read error needs the file to be moved back.

**Test.** `test_unreadable_watched_file_stops_no_other_file` in `faults/known`.
