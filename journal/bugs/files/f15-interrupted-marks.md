# F15: an interrupted command lost or repeated marks

**Found by.** The model tester of files.

**Symptom.** A missing file was not marked, or marks could never be lifted.

**Cause.** Marks were saved with their batch, but listed only at the end of a round of 16 files. A resumed file dropped all
its defects, even new ones.

**Fix.** A round ends with the first file that changes a mark. An interrupted entry says whether it made any; if not, the
marks of its next reading are reported.

**Cost.** A commit per such file. A crash between the last batch of that file and its commit can still repeat its changes.

**Test.** `faults/files/test_interrupted_marks.py`.
