# N458: a step of a tap's clock suspends or ends its timeouts

- **Found by.** The model tester of input.
- **Symptom.** After a step back by 8 hours, a lost datagram left no mark. After a step forward, waiting data was discarded.
- **Cause.** Stored arrival times are compared with the clock that has followed the step.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/live/test_timeouts_across_clock_step.py`, which fails.
