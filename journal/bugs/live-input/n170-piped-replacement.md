# N170: piped totals that replaced withdrawn ones were dropped

- **Found by.** The model tester of the file fixes, on the fix of N126.
- **Symptom.** 6,000 bytes for 66,000, complete.
- **Cause.** Running totals got the stored state whenever their first read repeated no total, even if all its rows were old.
- **Fix.** That rule is undone. Most rows of the first read must be recent, and one new, as for other rows.
- **Cost.** A run that begins with mostly idle flows gets no state, and marks its totals.
- **Test.** `faults/live/test_piped_replacement.py`.
