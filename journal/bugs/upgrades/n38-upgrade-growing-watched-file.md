# N38: a file that 0.3.0 had moved was not completed if it grew around the upgrade

**Found by.** The model tester of operations, on the fix of F4.

**Symptom.** 50,000 bytes for 120,000.

**Cause.** The manifest recorded the grown length, or never listed the file.

**Fix.** An unlisted file gets the test of 0.3.0, unless it was written within 100 ms of its creation as a copy is. Otherwise
each search lists it.

**Cost.** A slow copy of a directory without its manifest sends files again; they count once unless they were withdrawn.

**Test.** `faults/operations/test_upgraded_watched_file.py`.
