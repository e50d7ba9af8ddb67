# K2: an original after its patch counted twice

- **Found by.** The model tester of recorded bugs.
- **Symptom.** An original after a patch with one further row gave 60,021 bytes for 57,021.
- **Cause.** A version needed 16 similar records, and 40% of all new records, even of those for a time without saved records.
- **Fix.** 3 keys suffice, as for [K1](k1-small-corrections.md), and only the records that end in saved time are in the denominator.
- **Cost.** That of K1.
- **Test.** `faults/known/test_known_repeats.py::test_original_after_patch_counts_once`.
