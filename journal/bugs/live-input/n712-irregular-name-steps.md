# N712: complete series of nfdump files were marked at irregular steps of their names

- **Found by.** A model review of the fix of [N457](../nfdump/n457-missing-nfdump-file.md).
- **Symptom.** If the exporter was idle at a rotation, exact intervals were partial: at both changes of daylight saving time, at the end of a month of daily files, after a change to a longer rotation, and throughout a series whose Unix times differ by a second.
- **Cause.** Every step above the series' least one counted as a missing file.
- **Fix.** A whole date or timestamp is read by the calendar. A step is rounded to whole files. A step that is off by exactly one hour is a clock change, unless the rows are silent for half of that hour. A rule for a longer rotation was undone, because it caused [N750](../nfdump/n750-two-missing-nfdump-files.md).
- **Cost.** Names and rows of these healthy series equal those of one with missing files, so they are still marked: hourly files with a silence of 30 minutes at a clock change, and a longer rotation where a file is followed by a silence of half its rows' span. Undoing N457 would be worse, because it billed a tenth of an interval's bytes.
- **Test.** `faults/files/test_nfdump_name_steps.py`.
