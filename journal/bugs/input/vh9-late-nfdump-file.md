# VH9: a late nfdump file gives a false `long_record`

- **Found by** the model tester of the repairs, in 6 of 6 runs. 0.5.0 was exact if the timeout was declared.
- **Symptom.** A router repeats its flows' starts, and the file with a flow's first rows comes late, before the tap has seen a repeated start. The next row is spread over the flow's whole time, and marked.
  The late file does not lift the mark. The printed declaration does, and leaves about 5% of the bytes in the wrong interval.
- **Cause,** from reading. Rows have no sequence numbers, so a missing file does not advance `get_unread_until_ms`, and `is_whole_record` takes the row for the flow's first.
- **Open,** not tried. The fix of J18 stays for rows, because without it a long row is shortened without a mark, which billed six times the rate.
  A fix could give the gaps that `handover/text_gaps.rs` finds to `get_unread_until_ms`.
- **Test.** `faults/files/test_late_nfdump_file_with_repeated_start.py`.
