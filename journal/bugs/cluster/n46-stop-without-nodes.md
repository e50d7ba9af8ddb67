# N46: a tap that is stopped while it reaches no node loses 10 s of datagrams (not reproduced)

- **Found by.** The model tester of operations, as a lead without a script.
- **Symptom.** None. In 5 runs, the tap exited 10 s after SIGTERM, and had spooled all but the last 1 or 2 of about 485 datagrams of that time.
- **Cause.** Unknown. A tap with `--standby` stops reading at once, because its peer receives the same datagrams (read, not run).
- **Fix.** None was needed.
- **Test.** `faults/live/test_stop_without_nodes.py`.
