# P3: one link's outage changed other links' mean rates

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Two constant rates of 800 Mbit/s were shown as 320 and 1,280 by label.
- **Cause.** One share for all links scaled every row.
- **Fix.** A second pass reads the cells of the links that have unmeasured intervals, and scales each by its own share. `compare` does the same.
- **Cost.** A range with unmeasured intervals is read twice, unless it is grouped by link.
- **Test.** `faults/planning/test_mean_rates.py`.
