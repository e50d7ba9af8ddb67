# F23: a byte order mark hid the first column, and a commented row could count

**Found by.** The model tester of files.

**Symptom.** After `cat`, 60,000 of 120,000 bytes lost their direction. A row that began with `#` in an unknown column
counted.

**Cause.** The mark stayed in the first name of a repeated header. Only rows that failed to parse were tested for `#`.

**Fix.** A mark at the start of a row is skipped. A commented row with an address is invalid whichever column is first,
unless that is evidence.

**Cost.** A value that begins with `#` in an unknown first column must be quoted.

**Test.** `faults/files/test_csv_first_column.py`.
