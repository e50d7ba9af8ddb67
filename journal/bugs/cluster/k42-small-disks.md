# K42: small disks fill at high load (not reproduced)

- **Found by.** The model tester of known issues.
- **Symptom.** At 15M flows/s, taps waited 2 minutes and reports took up to 591 s.
- **Cause.** Unknown.
- **Fix.** None.
- **Cost.** None.
- **Test.** `fault-test run --nodes 3 --faults pause --duration 3h --rate 200 --send-time 1m`, with `disk_budget_bytes` of 12 MB.
  The floor advanced 18 times and no disk became full. The slowest save took 162 ms, and the slowest report 3.1 s. That is 36,000
  flows/s, far below the original load.
