# N265: through nfdump's CSV, running totals of NetFlow v9 counted twice

- **Found by.** The model tester of input.
- **Symptom.** 116,000 bytes for 59,000.
- **Cause.** Truncation puts a start with jitter into two adjacent seconds, which were taken for two flows.
- **Fix.** For running totals, such starts are the same if the previous total has lasted 30 s ([N390](../running-totals/n390-adjacent-starts.md)).
- **Cost.** Two overlapping flows of one key that begin in adjacent seconds are taken for one, until their totals contradict that ([N124](n124-nfdump-concurrent-totals.md)).
- **Test.** `faults/formats/test_nfdump_csv_totals.py`.
