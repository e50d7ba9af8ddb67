# TF17: rows that were appended to a moved file had no mark

- **Found by.** CI. `test_rows_appended_to_refused_file_are_marked[inside-last-column]` failed in one of two full runs.
- **Symptom.** The tap refused the file once, and logged nothing about its later rows. Their time was complete with about half of its bytes.
- **Cause.** The next search of `sent/` and `refused/` followed after 200 times the duration of the last one. That included the sync of a file that it moved back, and any
  preemption. A sync of 40 ms thus hid later rows for 8 s, in which the tap was stopped, and a disk that hung for 10 s hid them for half an hour. The search of other
  subdirectories had the same schedule. With `--until`, the tap also exited without a last search. 0.5.0 has all of it.
- **Wrong guess.** That the tap recorded the file's version after the last write. It records the version that it has read.
- **Fix.** `SearchSchedule` times only the listing, takes the shorter of the last two, and allows at most 1 ms for each entry. A tap searches again before it finishes.
- **Cost.** None. Rows that are appended while no tap runs are found at its next start, like any file of that time.
- **Test.** `test_rows_appended_to_refused_file_are_marked[slow-disk]`, which always failed with the same bytes; `rows_appended_to_a_moved_file_are_sent_before_the_source_finishes`;
  `interval_grows_with_the_directory_but_not_with_a_stall`.
