# N86: the marks of an unsent spool stayed after it was sent

- **Found by.** A model tester of live taps.
- **Symptom.** Exact intervals were partial.
- **Cause.** The file command that marked them left no record of its marks.
- **Fix.** It lists them in the spool's position. The live tap retracts them once it has read that input and reported its gaps.
- **Cost.** Position 4. Beyond 16 different unsent ranges, further marks stay.
- **Test.** `faults/live/test_sent_spool_marks.py`.
