# N15: piping IPFIX in again restored no withdrawn running totals

- **Found by.** The model tester of input.
- **Symptom.** 5,000 of 10,000 bytes in complete intervals.
- **Cause.** The spool's collector had the latest totals, so the earlier ones gave no records.
- **Fix.** A stream with the first message of the one that began the totals clears them. It then gives the same records, of which the saved ones are left out.
- **Cost.** Spool 4. By reading, a stream that begins at a later message still restores no totals.
- **Test.** `test_withdrawn_records_are_restored_from_pipe` in `faults/live/test_piped_runs.py`.
