# F5: rows that were appended during a send counted twice

**Found by.** The model tester of files.

**Symptom.** A merged file that grew while it was read gave 2,000,009,000 bytes for 1,000,009,000.

**Cause.** The last pass read to the current end of the file, past what was compared.

**Fix.** Every pass reads one `FileVersion`. It fails at the start or at that length if the file has changed, so a row that is
still being written is not read either.

**Cost.** A command fails at a changed file instead of after it.

**Test.** `faults/files/test_growing_file.py`.
