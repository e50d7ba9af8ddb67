# N176: a writer that paused inside a multi-line JSON object left a false mark

- **Found by.** The model tester of the file fixes, on the fix of F12.
- **Symptom.** An exact interval stayed partial, with 8 rejected records.
- **Cause.** Each line of the unfinished object was rejected separately, and only the last was an unfinished end.
- **Fix.** An incomplete last object of an array, or of several lines, is one invalid unit. If it has several lines, it is an unfinished end even after a line end.
- **Cost.** None.
- **Test.** `faults/files/test_paused_json_writer.py`. `test_json_writer_that_pauses_at_line_end_leaves_no_mark` in `faults/known/test_open_files.py`.
