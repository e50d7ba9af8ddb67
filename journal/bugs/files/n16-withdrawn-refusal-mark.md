# N16: a withdrawal erased the mark of a file in refused/

**Found by.** The model tester of input.

**Symptom.** 12 intervals were complete with 10,000 of 20,000 bytes while the file was still refused.

**Cause.** `RefusalMarks::apply_withdrawals` forgot the withdrawn times.

**Fix.** It marks them again. An idle tap with refused files follows the ledger for that purpose.

**Cost.** None measured.

**Test.** `faults/files/test_watched_mark_times.py::test_refused_file_stays_marked_after_withdrawal`.
