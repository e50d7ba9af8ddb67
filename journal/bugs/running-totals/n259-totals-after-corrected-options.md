# N259: after a resend with corrected options, the next file counted all totals again

- **Found by.** The model tester of input.
- **Symptom.** 10,000 bytes for 5,000 in measured intervals.
- **Cause.** The current exporter state took nothing from a resent file without a newer message. nfdump's rows have no messages.
- **Fix.** It takes the totals that the file has added or advanced. If the options have changed, it also takes the file's counters, interim deltas and templates.
- **Cost.** One pass over the stored totals for each resent file.
- **Test.** `faults/files/test_totals_after_corrected_options.py`, `faults/files/test_interim_file_variants.py`.
