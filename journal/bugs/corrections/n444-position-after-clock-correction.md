# N444: a clock that had been ahead made the standby discard unsaved input

- **Found by.** The model tester of input.
- **Symptom.** A takeover lost 340 records, and an exporter that reached only the standby left no mark.
- **Cause.** The position's arrival time never decreased.
- **Fix.** It follows the spool's time back, except during the overlap of a takeover. That overlap lasts beyond all unread entries.
- **Cost.** A standby whose own spool has future times keeps its input until they have passed, or it takes over.
- **Test.** `faults/live/test_corrected_host_clock.py`.
