# N457: a missing file of nfdump left its interval measured

- **Found by.** The model tester of input.
- **Symptom.** 183,000 of 1,800,000 bytes, in a complete hour.
- **Cause.** Rows have no sequence numbers, and those of the next file reach back into the interval.
- **Fix.** The exporter state lists the last number in each file's name, with the ends of its rows. A file is missing if the number skips more than the series' least step, whether it is read as a counter or a time of day, and no row ends for over half a file's duration. Any input for that time lifts the mark.
- **Cost.** Up to 2,048 entries in the exporter state. A series needs three files and numbered names: otherwise a missing file and an idle link give the same input. A writer that skips the files of an idle link marks the intervals on both sides, and should deliver nfdump's empty output instead.
- **Test.** `faults/files/test_missing_nfdump_file.py`.
