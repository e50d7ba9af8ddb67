# K42: small disks fill at high load

- **Found by.** The model tester of known issues.
- **Symptom.** At 15M flows/s, taps waited 2 minutes and reports took up to 591 s.
- **Cause.** Unknown.
- **Fix.** None.
- **Cost.** None.
- **Test.** `fault-test run --nodes 3 --faults pause --duration 3h --rate 200 --send-time 1m`, with `disk_budget_bytes` of 12 MB.
  The floor advanced 18 times and no disk became full. The slowest save took 162 ms, and the slowest report 3.1 s. That is 36,000
  flows/s, far below the original load.

## Reproduced with a flood

- **Symptom.** `scripts/measure_flood.py --disk-budget-mib 7000 --reclassify-at 480` on de49bce6, once, at a load average of 160 to 330. Spilling failed 27 s after the correction
  began. The closing hour came after 111 s, nodes were killed three times at up to 743 MiB, and the last hour was not published within 240 s.
  With 13,000 MiB the same flood passed ([figures](../../measurements/floods-and-long-runs.md)).
- **Cause of the delay.** An owner that cannot spill replays the log for each fraction of its partitions. See also [the waits between those passes](divided-checkpoint-waits.md).
- **Cause of the kills, by reading.** `SpillFiles::is_available` reflects only the last write, which alternates on a nearly full disk, so the quota is lifted in between.
  The quota also leaves out the snapshot of a running upload.
- **Fix.** None. A quota on the whole pool would also divide the work of nodes that spill without a problem, and one trial takes 15 minutes.
