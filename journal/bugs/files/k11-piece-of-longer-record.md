# K11: a new record that equalled pieces of a saved one was dropped

**Found by.** The model tester of recorded bugs.

**Symptom.** 400,120 bytes for 700,120, with exit status 0.

**Cause.** The matcher required every piece of the new record to be saved, but not that the saved record has no further
piece. Only a tag of 16 bits told them apart, and blocks of 0.2.0 have none.

**Fix.** The matcher joins the adjacent pieces of the same tag and rate. If the tag, or the ledger's digest, confirms that longer
record, its pieces match no shorter one. If the longer record's ends are out of reach, the new record counts if the ledger has the digests of all records of that time, and lacks its digest.

**Cost.** None measured. Not fixed: the longer record is from live input or a file of over 262,144 records, and is from 0.2.0 or has an equal tag (1 in 65,534) and over 6 further pieces. For 0.2.0 no fix is possible: one record of 10 minutes and two of 5 minutes leave the same log, and a file with the first 5 minutes is new in one case and a repeat in the other.

**Test.** `test_distinct_records_with_equal_pieces_both_count` and `test_record_that_equals_piece_of_saved_record_counts` in
`faults/known/test_known_repeats.py`. `test_record_that_equals_piece_of_much_longer_record_counts` in `faults/known/test_open_files.py`.
