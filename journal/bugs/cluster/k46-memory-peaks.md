# K46: memory exceeded its targets (not reproduced)

- **Found by.** Earlier runs, as the model tester of the recorded bugs listed them.
- **Symptom.** Peaks of 1,135 to 4,851 MiB in corrections, rebalancing and sparse backlogs.
- **Tried.** With a budget of 256 MiB, 4 nodes and 12 million flows in 5 minutes, the highest peak was 167 MiB live, 176 after a drain,
  and 253 after a reclassification and a withdrawal. A year with one record per interval was processed in 12 s, with 87 MiB.
  One run of each.
