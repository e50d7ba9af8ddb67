# F10: past retention, a corrected file counted beside its original

- **Found by.** The model tester of files.
- **Symptom.** 360,000 bytes for 120,000, with exit status 0.
- **Cause.** The ledger had one 64-bit digest of key, bytes and end for each record, which cannot show a version.
- **Fix.** Ledger pages of version 2 list whole records. The matcher that compares a file with the log also compares it with these lists. For older entries, which have only digests, 24 of the file's new records are hashed with other byte counts: up to 16,384, within 16,384 of the new count, or in a whole ratio to it. The file is a version if 40% of them, of 3 keys, then have a stored digest.
- **Cost.** About 17 bytes per record instead of 8, so a full ledger covers half as many. A late file beside older entries takes up to 2 million look-ups. Not fixed for those entries: corrections of only the start or direction, which were never stored, and former byte counts outside the search.
- **Test.** `faults/files/test_expired_versions.py`; `crates/splitpath-source/tests/files/versions.rs`. `test_correction_of_expired_file_of_previous_release_counts_once` and `test_new_records_beside_expired_file_of_previous_release_count` in `faults/known/test_open_files.py`.
