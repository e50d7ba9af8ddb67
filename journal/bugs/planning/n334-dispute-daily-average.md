# N334: `dispute` read a daily average instead of the samples

- **Found by.** The model tester of the fixes for files.
- **Symptom.** The peer's rate was 50 instead of 80 Mbit/s.
- **Cause.** N274's fix preferred any column that is called a mean.
- **Fix.** Such a column beside another candidate is refused. `m` beside `M` stays milli, as in SI and RRDtool.
- **Cost.** None.
- **Test.** `faults/planning/test_dispute_averages.py`.
