# R3: after a cancellation, a file counted live records twice

- **Found by.** The model tester of recovery.
- **Symptom.** Past retention, a file with a live tap's records was accepted: 40,000 bytes for 20,000.
- **Cause.** The tap had removed the withdrawn time from its history, and the cancellation did not put it back.
- **Fix.** The cancellation records in the ledger that this time has live input again, and wakes running taps.
- **Cost.** If a live tap started meanwhile, the whole range counts as live, so past retention a file for it is refused. It
  applies from cluster version 4 on.
- **Test.** `faults/recovery/test_cancel_live_history.py`.
