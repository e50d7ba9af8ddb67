# N83: withdrawn rows were not restored from a pipe

- **Found by.** The model tester of the second review of live taps.
- **Symptom.** The tap exited 0, and the report had 10,000 of 12,000 bytes.
- **Cause.** The fix of [N12](../running-totals/n12-piped-totals.md) recognised a repetition only by a run's first record. Other input got the latest state.
- **Fix.** Older piped input gets no stored state. The state has the increases of the last 5 minutes of rows. A repeated row gives
  its increase again if a withdrawal overlaps that, or if the cluster does not list the withdrawals. The comparison with the log
  leaves out the pieces that are still saved.
- **Cost.** Up to 2^20 increases (64 MiB, and as much for their index); rows before them are not restored. Input that repeats a
  row waits up to 30 s for the list of withdrawals. If the comparison fails, or past retention, a repeated increase is treated
  like any repeated live record: its intervals are partial.
- **Test.** `faults/live/test_piped_withdrawal.py`.
