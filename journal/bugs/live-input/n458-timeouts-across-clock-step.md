# N458: a step of a tap's clock suspended or ended its timeouts

- **Found by.** The model tester of input.
- **Symptom.** After a step back by 8 hours, a lost datagram left no mark. After a step forward, waiting data was discarded.
- **Cause.** Stored arrival times were compared with the clock that had followed the step.
- **Fix.** The spool has an entry for each step, exactly between the times of the two clocks. It shifts the stored times of waiting data, gaps,
  sessions, warnings and a takeover. A restart or a takeover lowers the start of a wait that lies in its future. The timeouts that are not stored
  (socket drops, overrun, stop, refusals, snapshot retry, a standby's retention) use the monotonic clock.
- **Cost.** An entry type in spool 4. A clock that is set forward between two runs equals a downtime, so waiting data then times out, with a mark.
- **Test.** `faults/live/test_timeouts_across_clock_step.py` and `crates/splitpath-source/tests/live/clock_steps.rs`.
