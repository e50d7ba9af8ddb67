# N332: a file that precedes its template's file leaves the hour before it partial

- **Found by.** The model tester of the file fixes, on the fix of N320.
- **Symptom.** 12 exact intervals stay partial after the file is sent again. Before N320, 3 did.
- **Cause.** The mark of an undecodable set is final.
- **Fix.** The undecodable sets of a file without records make one mark, which the exporter state lists under the file's digest. The next reading of that file retracts it.
- **Cost.** Up to 256 marks in the exporter state. The mark stays if the file had other records, since a saved file is not sent again, or if it returns with other bytes, as after a merge. A withdrawal and a resend lift it then.
- **Test.** `faults/files/test_late_template_file.py`.
- **In 0.5.0.** The mark is also lifted once the first and the last message of the file are read again, in any files.
