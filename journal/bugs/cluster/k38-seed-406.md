# K38: differential seed 406 timed out with a correction at 27% (not reproduced)

- **Found by.** An earlier run with faults, at a load average of 75 to 190.
- **Symptom.** The correction did not finish within the test's timeout.
- **Tried.** The four cases of that seed passed once on a busy machine. So did the 100 cases of the seeds 71000 to 71024.
