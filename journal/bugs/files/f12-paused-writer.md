# F12: a paused writer left a permanent mark

**Found by.** The model tester of files.

**Symptom.** A writer paused inside a row or a gzip stream. The bytes ended exact, but the interval stayed partial.
`x.csv.partial` was sent.

**Cause.** An unfinished end counted as a final loss. Only whole extensions were temporary.

**Fix.** An unfinished end is refused, with a mark that is lifted once the grown file is sent. A last extension is also temporary
by its prefix.

**Cost.** A file with an unfinished end moves to `refused/`, and that row is no `rejected_records`.

**Test.** `faults/files/test_paused_writer.py`, and `a_file_is_marked_while_it_is_unfinished_and_exact_once_it_is_complete`.
