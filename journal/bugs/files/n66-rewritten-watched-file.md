# N66: a file in sent/ that was rewritten with less content was never sent

**Found by.** A model review of the fix of F4.

**Symptom.** 110,000 of 210,000 bytes, without a defect.

**Cause.** Only a greater length, or an equal one with the same inode, counted as a change.

**Fix.** Any other length does, except 0.

**Cost.** None.

**Test.** `faults/files/test_rewritten_watched_file.py`.
