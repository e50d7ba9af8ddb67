# K47: one lost keepalive probe closed a connection

- **Found by.** The model tester of known issues.
- **Symptom.** Idle connections closed on a lossy path. The test shows it on a kernel socket whose peer drops one probe.
- **Cause.** Linux closes a connection with an unanswered probe once it has received nothing for `TCP_USER_TIMEOUT`, 8 s. The
  first probe came after 60 s.
- **Fix.** Probes begin after 4 s and repeat every second, so four must be lost.
- **Cost.** Two packets for each idle connection every 4 s. An idle connection now closes in a partition of 8 s, and is opened
  again at its next use.
- **Test.** `idle_connection_survives_one_lost_keepalive_probe`.
