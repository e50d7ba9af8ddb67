# K48: saves pause for over 500 ms (not reproduced)

- **Found by.** The model tester of known issues.
- **Symptom.** Audits saw 1,092 ms on saturated machines, and 522 ms.
- **Cause.** Unknown.
- **Fix.** None.
- **Cost.** None.
- **Test.** `fault-test run --faults kill,pause,kill-at-hour-close,lose-machine --duration 4h --rate 100` on five nodes of a busy
  machine, with nine faults. The slowest of 1,912 saves took 161 ms.
