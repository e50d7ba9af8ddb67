# K43: continual faults starved the reports (not reproduced)

- **Found by.** Earlier runs, as the model tester of the recorded bugs listed them.
- **Symptom.** Owners changed about every 18 s, and one report was 78 s late.
- **Tried.** 3 nodes with costly rules and a backlog, of which one was killed every 18 s and restarted after 4 s. The report took 73 s
  and four kills, against 82 s without faults. One run of each on a busy machine, with the fix of [N117](../corrections/n117-lag-after-owner-restart.md).
  By reading, faults that always come sooner than the next checkpoint still prevent progress.
