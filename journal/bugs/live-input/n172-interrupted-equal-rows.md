# N172: an interrupted file with equal rows was refused

- **Found by.** The model tester of the file fixes, on the fix of K6.
- **Symptom.** The command saved 22,016 of 121,016 bytes, and refused the rest for further copies.
- **Cause.** The equal rows of a resumed file were accepted only if it shared no record with other input.
- **Fix.** A further copy of a record in the resumed part is no evidence of a version.
- **Cost.** None.
- **Test.** `faults/files/test_interrupted_equal_rows.py`.
