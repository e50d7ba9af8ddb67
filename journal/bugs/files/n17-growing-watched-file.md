# N17: hours were published without a watched file that grew steadily

**Found by.** The model tester of input.

**Symptom.** 120,000 of 240,000 bytes, complete, without an alarm.

**Cause.** The watermark passed a file that was too young to read after 2 s, although it stayed unread.

**Fix.** The watermark waits at the last listing that lacked the file. After `--max-delay` an alarm names it.

**Cost.** Reports wait for as long as one file grows without a pause of 2 s.

**Test.** `faults/files/test_watched_mark_times.py::test_hour_is_not_complete_without_rows_of_growing_file`.
