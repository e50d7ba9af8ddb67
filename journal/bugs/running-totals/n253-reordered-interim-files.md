# N253: files of interim records that were sent out of order left wrong rates

- **Found by.** The model tester of input.
- **Symptom.** 213,528 bytes in a measured interval with a burst of 1,530,510.
- **Cause.** A flow's later record had been spread over the time of the late file. Only totals within a known sequence gap kept a mark.
- **Fix.** The tap looks each overtaken record up in the ledger, or else in the log. If a saved record of its key spans its end, and none has that end, that record's intervals are marked.
- **Cost.** They must be withdrawn and sent again in order. Without a record list, the whole time of the spanning record's file is marked, and nothing is past retention.
- **Test.** `faults/files/test_interim_file_order.py`, `faults/files/test_interim_file_variants.py`.
