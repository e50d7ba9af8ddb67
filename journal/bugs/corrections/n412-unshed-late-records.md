# N412: a report that waits for late records is not bounded by shedding (open)

- **Found by.** The model tester of the core.
- **Symptom.** With costly rules, two retired taps returned with 55 minutes of records. No report came for 400 s, with a maximum lag
  of 30 s. A withdrawal in the unpublished hour had the same effect. No result is wrong.
- **Cause.** Version 1 waits for the correction, which classifies with the policies of the counted time and has no lag meter.
- **Fix.** A withdrawal that a report waits for now runs at the priority of live work, as late records do (without a test of its
  own). Shedding was not attempted. A correction cannot shed, since it must reproduce the labels that it subtracts. It would have to
  become a replay that may shed the unpublished time. A replay cannot take the hour's first 30 s, which can change the previous hour.
- **Test.** `test_report_follows_late_backlog_within_lag[retired]` fails.
