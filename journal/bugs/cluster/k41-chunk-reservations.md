# K41: chunk reservations stalled all owners

- **Found by.** Earlier runs, as the model tester of the recorded bugs listed them.
- **Symptom.** Pauses of 5 s after faults had scattered a stream over several holders.
- **Tried.** 5 nodes with a cache of 1 MiB and chunks of 200 KB, and 3 million flows. Three nodes were killed and restarted in turn while
  the taps sent, and a fourth was killed at the close. The report took 5.4 s, about the failure detection, against 0.5 s without
  faults. A reclassification and a withdrawal then took 0.5 s each. One run of each.

## Reproduced in the simulator

- **Symptom.** On de49bce6, seed 7002184 misses its 180 s: 136 fetches take over a second, and in the end all five owners wait 5.0 to 5.3 s
  at every second step of an hour's backlog. That is `RESERVATION_TIMEOUT`. Seed 7001622 has three such pauses. No result was wrong.
- **Suspected cause, not verified.** The seed's cache has 6,250 bytes and an entry is charged at least 128 KiB, so a holder reserves one chunk at a time.
  Owners that request the chunks of two streams in different orders then wait for each other. A budget of 512 MiB holds four full chunks.
- **Fix.** None. The seed depends on the commit, so it is no expected failure.
- **Another seed.** On 15f4ba95, seed 8001991 misses its 180 s too. After 30 s, 115 fetches on five owners take over a second, and the last 40 all take about 5, 10 or 15 s.
  It has no memory budget, but a scatter cache of 4,000 bytes. The steps still advance at the end. That the timeout is the same one is inferred from these durations.
