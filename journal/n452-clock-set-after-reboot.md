# N452: records from before a rebooted router's clock was set left no mark

- **Found by.** The model tester of input.
- **Symptom.** The interval of the step was measured with 400,000 of 600,000 bytes.
- **Cause.** A step of the export times under consecutive sequence numbers marked nothing.
- **Fix.** If a session has begun behind its predecessor's clock, its first step forward marks its earlier records, at their stated and their true times.
- **Cost.** A flag in collector and position 4.
- **Test.** `test_time_before_router_clock_is_set_is_marked` in `faults/live/test_router_maintenance.py`.
- **Still open.** The fix has no effect for IPFIX from the same port, or for a NetFlow v9 clock that is years behind. By reading, such a reboot begins no session, because its messages resemble late ones.
