# K27: a live tap retracted a withdrawn mark, and so cancelled another

- **Found by.** The model tester of recorded bugs.
- **Symptom.** An interval with an exporter's restart was complete. The tap had read the retraction during an outage of the nodes, and saved it after the withdrawal.
- **Cause.** The tap left out only the retractions that it read after it knew of the withdrawal.
- **Fix.** The position lists the recent retractions with their batches. When the tap learns of a withdrawal that does not cover
  such a batch, it cancels the retraction. If it has exited by then, the link's next process does so in its first batch, whatever
  its input is.
- **Cost.** The cancellation needs a process of the link to run while the cluster lists the withdrawal, which it does at least
  while the log is retained. If the mark was unsaved too, its interval stays partial.
- **Test.** `faults/live/test_unsaved_retraction.py`.
