# K1: small corrections counted twice

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 15 corrected rows of 120 gave 135,015 bytes for 120,015.
- **Cause.** A version needed 16 similar records.
- **Fix.** 3 keys that are not hot suffice. No fix is possible below 3 keys, or for a small share among many new records of the same time: a corrected row and a healthy late record with the key and times of a saved one are the same input (`a_withdrawn_file_is_accepted_if_only_a_late_record_of_a_larger_file_resembles_it`).
- **Cost.** A healthy file is refused if 40% of its late records, of 3 keys, have the key and times of saved ones.
- **Test.** `faults/known/test_known_repeats.py`; `crates/splitpath-source/tests/files/versions.rs`, which also sends healthy files at 200,000 records/s.
