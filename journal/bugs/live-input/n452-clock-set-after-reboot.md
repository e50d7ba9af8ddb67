# N452: records from before a rebooted router's clock was set left no mark

- **Found by.** The model tester of input.
- **Symptom.** The interval of the step was measured with 400,000 of 600,000 bytes.
- **Cause.** A step of the export times under consecutive sequence numbers marked nothing. A NetFlow v9 reboot began no session if its clock was further behind than the previous uptime.
- **Fix.** If a session has begun behind its predecessor's clock, its first step forward marks its earlier records, at their stated and their true times.
  An initial number whose uptime and export time have both gone back begins a session.
- **Review.** The first fix also marked a replay of earlier time that had an idle period. A step must now change the boot time, if the header has an uptime,
  and move the session's beginning past its predecessor's end.
- **Cost.** A flag in collector and position 4.
- **Test.** `test_time_before_router_clock_is_set_is_marked` and `test_replay_of_earlier_time_with_idle_period_leaves_no_mark` in `faults/live/test_router_maintenance.py`.
- **Still open.** IPFIX from the same port. It has no uptime, so such a reboot resembles late or repeated datagrams, and begins no session.
