# N274: `dispute` guessed a column, a prefix and a port layout

- **Found by.** The model tester of the operator's tools.
- **Symptom.** It stated half or twice the peer's rate.
- **Cause.** Minimum and maximum columns passed for the traffic, `m` was always mega, and the rows of two ports were averaged.
- **Fix.** Those columns are ignored, and a column that is called a mean is used or must be ruled out. A bare `m` is milli beside
  `M`, and otherwise needs `--unit`. Rows that come in one burst per interval are refused.
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_ambiguous_files.py`.
