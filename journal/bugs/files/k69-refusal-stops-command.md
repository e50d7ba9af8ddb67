# K69: a refused file with only new records stopped the whole command

**Found by.** The model tester of recorded bugs.

**Symptom.** Past retention, a late file for a time with live input was refused, and the command's next file was not sent.

**Cause.** Every refusal ended the command.

**Fix.** A file whose records the ledger cannot identify is skipped. The command sends the others, keeps its watermark before
that file, and then fails with all refusals. Each later file is decoded with and without the exporter state of the skipped ones, and is refused too if its records differ.

**Cost.** After a skipped file, each file is read twice more. The command still stops at a version, since the next files can be versions too. The refusal itself cannot be fixed: once the log has expired, the cluster's state is the same whether or not the live input had that record.

**Test.** `test_refused_file_stops_no_other_file_of_command`;
`only_a_file_with_unidentified_records_is_skipped_and_it_holds_the_watermark`. In `faults/known/test_open_files.py`: `test_expired_ipfix_file_stops_no_other_file_of_command`, `test_file_that_needs_totals_of_skipped_file_is_refused`.
