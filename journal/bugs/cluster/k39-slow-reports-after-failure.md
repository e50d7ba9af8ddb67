# K39: reports take 20 to 45 s after one failure (not reproduced)

- **Found by.** The model tester of known issues.
- **Symptom.** Audits saw up to 44 s, for a target of 15 s.
- **Cause.** Unknown. S5, N112 and N113 were causes of such delays.
- **Fix.** None.
- **Cost.** None.
- **Test.** `fault-test run --faults kill,pause,kill-at-hour-close,lose-machine --duration 4h --rate 100` on five nodes of a busy
  machine, with nine faults. The slowest report took 5.0 s. A site's loss under load was not run.
