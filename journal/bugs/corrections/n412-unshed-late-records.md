# N412: a report that waits for late records is not bounded by shedding

- **Found by.** The model tester of the core.
- **Symptom.** With costly rules, two retired taps returned with 55 minutes of records. No report came for 400 s, with a maximum lag
  of 30 s. A withdrawal in the unpublished hour had the same effect. No result is wrong.
- **Cause.** Version 1 waits for the correction, which classifies with the policies of the counted time and has no lag meter.
- **Fix.** A withdrawal that a report waits for now runs at the priority of live work, as late records do (without a test of its
  own). Shedding was not attempted. A correction cannot shed, since it must reproduce the labels that it subtracts. It would have to
  become a replay that may shed the unpublished time. A replay cannot take the hour's first 30 s, which can change the previous hour.
- **Since 0.5.0.** It is that replay. From cluster version 5 on, a replay moves `counted_until_ms` back, so its time is new again, and the ordinary lag meter sheds it.
  The first 30 s stay in the queue as a small correction. Forcing the replayed time to be shed was rejected: it would need a second meter to tell work from a fault.
- **Remains.** Late records below a twentieth of the replayed input, those that are still arriving, and withdrawals are still corrections. The first are cheap.
- **Test.** `test_report_follows_late_backlog_within_lag[retired]`.
