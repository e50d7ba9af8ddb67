# F11: rounded copies of records that cross an interval counted twice

**Found by.** The model tester of files.

**Symptom.** 200,000,000 bytes for 100,000,000, or 309,459,000 for 299,000,000 after the withdrawal that the refusal named.

**Cause.** Rounding was tested on pieces, and rounding changes the bytes of the pieces of a cut record.

**Fix.** `find_rounded_record` joins the saved pieces of one key and tag, and compares the whole record. The refusal names
the intervals of all its pieces.

**Cost.** A further search for each new record whose key has saved pieces within a minute.

**Test.** `faults/files/test_rounded_times.py`; `crates/splitpath-source/tests/files/versions.rs`.
