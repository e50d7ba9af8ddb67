# N447: the downtime of a reconfigured export left no mark

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes after a change of the version, the domain id or the address.
- **Cause.** A session with an initial number marked a gap only after one of the same origin.
- **Fix.** It also follows the latest session with its address, or with its version and domain, if that has been silent for over a minute. The mark is lifted if that session continues.
- **Cost.** An added router can mark the silence of a removed one.
- **Test.** `test_export_downtime_is_marked_after_reconfiguration` in `faults/live/test_router_maintenance.py`.
- **Still open.** There is no mark for a downtime under a minute, or while another such session continues (read, not run).
