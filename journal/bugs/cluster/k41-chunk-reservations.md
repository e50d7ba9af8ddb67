# K41: chunk reservations stalled all owners (not reproduced)

- **Found by.** Earlier runs, as the model tester of the recorded bugs listed them.
- **Symptom.** Pauses of 5 s after faults had scattered a stream over several holders.
- **Tried.** 5 nodes with a cache of 1 MiB and chunks of 200 KB, and 3 million flows. Three nodes were killed and restarted in turn while
  the taps sent, and a fourth was killed at the close. The report took 5.4 s, about the failure detection, against 0.5 s without
  faults. A reclassification and a withdrawal then took 0.5 s each. One run of each.
