# K1: small corrections counted twice

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 15 corrected rows of 120 gave 135,015 bytes for 120,015.
- **Cause.** A version needed 16 similar records.
- **Fix.** 3 keys that are not hot suffice. No fix is possible below 3 keys, or for a small share among many new records of the same time: a corrected row and a healthy late record with the key and times of a saved one are the same input (`a_withdrawn_file_is_accepted_if_only_a_late_record_of_a_larger_file_resembles_it`).
- **Cost.** A healthy file is refused if 40% of its late records, of 3 keys, have the key and times of saved ones.
- **Test.** `faults/known/test_known_repeats.py`; `crates/splitpath-source/tests/files/versions.rs`, which also sends healthy files at 200,000 records/s.

## Copies with only hot keys

- **Symptom.** A copy of a file with two hot keys and some corrected rows was accepted, and those rows counted twice. Other evidence or packets of a hot key were ignored.
- **Cause.** A hot key's record was evidence only if no other one had its times. With times in seconds, none is.
- **Fix.** The records with one key and equal times are compared as a group: they are replaced if the file has exactly one new record for each
  saved one that it lacks. By chance, two Poisson counts above 0 are equal with a probability of at most 1/e, so the thresholds stay valid.
  A file whose new records all replace saved ones is refused at any size. Equal records with other packets or evidence are refused for hot keys too.
- **Test.** `corrected_copies_with_only_hot_keys_are_refused`, `other_evidence_of_a_hot_key_is_refused` and, for false refusals,
  `rotated_files_with_late_records_of_hot_keys_are_accepted`, in `versions.rs`.

## Corrected rows of a hot key without their file

- **Symptom.** One to 20 corrected rows of a tunnel counted as late records, unless the file had all rows of their times.
- **Cause.** A late record of a key with 1,000 records per second nearly always has the times of a saved one, so a single row is no evidence.
- **Fix.** The whole file is evidence. A rotated file continues its hot keys, and a backfill has the time of a gap. So a key counts as hot only if
  the file has a record of it with new times. Otherwise one replaced record refuses the file, as for any other key.
- **Cost.** If a hot key has a replaced record, the file is read once more, up to that key's first record with new times. A file with only
  stragglers of a hot key, all at saved times, needs `--allow-duplicates`. Three tests sent such files, with one time for all rows. Their rows now have different ends.
- **Test.** `corrected_rows_of_a_hot_key_are_refused_without_the_rest_of_their_file`.

What remains is a file with both corrected and new rows of one hot key, and without the other rows of their times. That is byte for byte a rotated file with late records.
Two stricter rules were built:

| refuse if | healthy input that it refused |
|---|---|
| the file has most records of a batch, and replaces any | overlapping exports (`overlapping_and_merged_files_with_a_hot_key_are_accepted_and_count_once`) |
| most new records have the key and times of a saved one | a backfill of the records that a live tap has missed (three tests in `tests/live/`). A live tap would mark instead |

A refusal of every such record would stop each rotated file of a link with a tunnel, although CSV must work without configuration. Its only remedy,
`--allow-duplicates`, or a declaration with the same meaning, also disables the refusals that are right, so such a link would be less safe than it is.

## A burst whose last rows come in the next file

- **Symptom.** The random load of the promise check had 3 of 24 healthy files refused (seed 4101), which 0.4.0 accepts. Each had thousands of new rows,
  and 1 to 7 late rows of a hot key whose burst had ended. All of those had the times of saved rows.
- **Cause.** The premise above, that a rotated file continues its hot keys, is false for a burst.
- **Rejected.** "Times that several saved records share identify none" accepts two of the files. The third has one row, with the times of exactly one saved row.
- **Fix.** The evidence is the file, not the key: it is a patch only if *each* of its records has the key and times of a saved one. That also deletes `patched_keys.rs` and the second read.
- **Cost.** Corrected rows of a hot key now count as late records beside new rows of any key, as in 0.4.0. Before, that needed new rows of the same key.
  `corrected_rows_of_a_hot_key_are_refused_without_the_rest_of_their_file` had sent such files, and now sends only the patch.
- **Test.** `rotated_file_with_the_last_records_of_a_hot_key_is_accepted`. Its files are byte for byte those that the other test had required to be refused.

- **A second cause** (seed 1 of that load). With milliseconds, the nodes send only the saved pieces with a late row's end. If a single late row of a hot key has the times of exactly one saved row, the key
  does not look hot, and the rule for one record refused the file. Before such a refusal, a second query now reads all ends of up to 15 keys.
  If two saved records of a key have equal times, its times identify none, and it counts as hot. Otherwise the file is still refused.

So no rule, mark or refusal can fix the rest of K1: the two inputs are equal, and the healthy one must be accepted. Only the sender knows which it has, and says so by withdrawing first.
