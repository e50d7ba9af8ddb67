# VD1, VD2, VD8: regressions of the fix of TF8 and TF9

- **Found by.** The model tester of that fix.
- **Symptom.** Beside a second probe, intervals were measured with 10% of their bytes if a watched CSV file had 80 minutes of rows without valid times (VD1), or a zeroed or missing block that joined two distant rows (VD2). A file whose rows all end in a comma was refused if a blank line or comment followed its header (VD8).
- **Cause.** An undated loss marked no silence of over an hour, although the rejected rows can be that silence. The times in a row with the wrong number of fields replaced the mark of its neighbours. The first row was taken to be the line after the header.
- **Fix.** An undated loss marks every silence of its batch up to 31 days. A row with the wrong number of fields, or an invalid one with a zero byte, is an undated loss that also marks the times in it. Skipped lines do not count as the first row.
- **Cost.** Part of TF9 is open again as TF16: a row without times marks the time up to a record of its batch that is at most 31 days older. The order of the rows does not tell the cases apart, because the old record can be the next row, and a false mark is the lesser error. A record of an unset clock, or one that the 49.7-day uptime has misdated, still adds only its own interval.
- **Test.** `faults/files/test_marks_of_damaged_rows.py`.
