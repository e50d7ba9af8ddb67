# TF10: rows of nfdump with a future date discarded the totals of other flows

- **Found by.** The model tester of taps and files.
- **Symptom.** After one such piped row, or two in a file, running totals counted again, in partial intervals.
- **Cause.** The greatest end was the clock that evicts totals, and that tells whether a piped run is an old one.
- **Fix.** Rows over an hour ahead move that clock only once they outnumber the current ones, of which up to 16 count.
- **Cost.** After a pause of over an hour, the clock follows up to 15 rows later. A future date in a link's very first row still sets it.
- **Test.** `test_future_rows_of_nfdump_keep_totals_of_other_flows` in `faults/files/test_misdated_piped_rows.py`.
