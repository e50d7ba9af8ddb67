# F1: nfdump's CSV of saved flows counted twice

**Found by.** The model tester of files.

**Symptom.** 200,000,000 bytes for 100,000,000, with exit 0 and no mark.

**Cause.** nfdump 1.7.1 writes a start in seconds and a duration in milliseconds. Only records with a whole start and a whole
end were taken as rounded.

**Fix.** A record with a whole start also resembles one of equal key, bytes and duration that starts within a second. The
nodes' filter returns such pieces.

**Cost.** For such files the nodes return all pieces of the candidate keys. A node of 0.3.0 does so only if the new file is
the rounded one.

**Test.** `faults/files/test_rounded_times.py`; `crates/splitpath-source/tests/files/versions.rs`.
