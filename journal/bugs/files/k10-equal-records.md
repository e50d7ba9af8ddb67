# K10: distinct records with equal key, times and bytes were dropped as repeats

**Found by.** The model tester of recorded bugs.

**Symptom.** Two equal records on both sides of a file rotation gave 120,000 bytes for 121,000. A file that corrected packets
and server names was skipped. Both commands exited 0.

**Cause.** The comparison used neither sequence numbers nor packets.

**Fix.** One or two records of an IPFIX file count although they equal saved ones, if the file directly continues the only
files that can have saved those. A file that repeats a saved record with another packet count is refused.

**Cost.** A writer that exports one or two records again under continuing numbers now has them counted twice, as they would be
within one file. Its files and those of the symptom are the same bytes, so no rule is right for both. Likewise:

- A CSV row that equals a saved one is either a repeat or a distinct record. It stays a repeat.
- A row that only adds evidence is either a correction or another collector's copy of live input, which must be accepted.

Not fixed: packet counts that differ by a multiple of 251, and equal records beside live input, which can have saved either
one. [N175](../corrections/n175-equal-records-after-withdrawal.md) covers files in any order. Past retention, the packet count takes one
byte for each record in the ledger.

**Test.** In `faults/known/test_known_repeats.py`: `test_equal_records_with_distinct_sequence_numbers_both_count`,
`test_repeated_records_at_rotation_count_once`, `test_file_that_corrects_packets_and_evidence_is_applied_or_refused`.
In `faults/known/test_open_files.py`: `test_file_that_changes_packets_is_refused_past_retention`.
