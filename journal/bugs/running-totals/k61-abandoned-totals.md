# K61: an abandoned IPFIX file was suspected to double the next file's running totals

- **Found by.** The model tester of recorded bugs, by reading.
- **Symptom.** Not reproduced. On the real programs, the command of the first or second of three files was killed after four batches. The next files were sent within retention, past it, and with `--single-pass`. No interval exceeded its bytes.
- **Cause.** None found. `plan_file` treats the time of an interrupted entry as unknown, which refuses a total that includes it.
- **Fix.** None.
- **Cost.** None.
- **Test.** `faults/files/test_abandoned_totals.py`; `test_running_totals_count_once_after_abandoned_file`.
