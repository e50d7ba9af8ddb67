# F4: the rest of a file that grew in sent/ was lost

**Found by.** The model tester of files.

**Symptom.** After a stalled `cp -p`, the hour was complete with 120,000 of 240,000 bytes.

**Cause.** Growth was detected by `mtime == ctime`, which a final `futimens` or `fchmod` undoes.

**Fix.** A manifest in the watched directory has the length of each moved file. A listed file is moved back if it is longer, or
was overwritten in place. A directory without a manifest gets one with its present files.

**Cost.** One more sync per file, and a hidden file in the directory.

**Test.** `faults/files/test_paused_writer.py`.
