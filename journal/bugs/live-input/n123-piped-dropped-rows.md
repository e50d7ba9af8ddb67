# N123 (pipes): dropped packets were billed as outbound

- **Found by.** The model tester of input.
- **Symptom.** nfdump rows on standard input, with `--subscriber-prefix`, gave 120,000 outbound bytes for 12,000.
- **Cause.** The spool did not store that a record was dropped.
- **Fix.** A new kind of entry stores it.
- **Cost.** Spool 4, and one byte per row.
- **Test.** `faults/live/test_piped_dropped_rows.py`.
