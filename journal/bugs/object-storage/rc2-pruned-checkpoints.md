# RC2: corrections of local time waited for the store

- **Found by.** The model tester of recovery.
- **How it showed.** With over 32 checkpoints, an outage stopped late records of local time, and then a report.
- **Cause.** A stage loaded the nearest checkpoint, even one that was evicted to save space. A withdrawal then waited for that correction.
- **Fix.** From the local floor on, a stage loads the nearest checkpoint that the nodes have. A withdrawal that delays a report runs beside distant late records.
- **Cost.** Such a stage reads up to 3 hours more of local log.
- **Test.** `test_outage_with_pruned_checkpoints.py`.
