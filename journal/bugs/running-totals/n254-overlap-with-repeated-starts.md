# N254: overlapping files with repeated starts counted their overlap twice

- **Found by.** The model tester of input.
- **Symptom.** 1,895,352 bytes for 1,870,620. Merged files were refused.
- **Cause.** A delta that is read again has its flow's start instead of its predecessor's end, so it did not equal the saved one.
- **Fix.** Once an exporter has repeated a start, a record equals a saved one with its key, end and bytes and a later start.
- **Cost.** None. Not fixed: merged, split or overlapping files of firewall updates are still refused. Accepting them would add their updates twice to the sum that the teardown subtracts. A connection's entry has only that sum and its last end, so the decoder cannot tell a repeated update from a late one: dropping those that end by then loses the bytes of a late file, and keeping them makes the teardown too small. Only the comparison with the log can tell, and it runs after decoding. Passing its result back to the decoder was not built.
- **Test.** `faults/files/test_interim_file_order.py`.
