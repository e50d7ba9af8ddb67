# N447: the downtime of a reconfigured export left no mark

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes after a change of the version, the domain id or the address.
- **Cause.** A session with an initial number marked a gap only after one of the same origin.
- **Fix.** It also follows the latest session of its address, and the latest one at another address with its version and domain ([N735](../recovery/n735-second-moved-export.md)). The mark is lifted if that session continues.
  After UDP from the same address any silence counts, as at a restart. Otherwise it must exceed a minute, because another router can take over without a loss.
- **Review.** The first fix ignored sessions that were ahead of the new one's clock, so an added line card marked the 40 minutes since another domain's end.
  It also let another router with the same domain id hide the downtime. Both are fixed by the rule above.
- **Cost.** An added router or domain can mark the silence of a removed router.
- **Test.** `test_export_downtime_is_marked_*` and `test_added_domain_beside_running_export_leaves_no_mark` in `faults/live/test_router_maintenance.py`;
  `test_short_export_downtime_is_marked` in `faults/known/test_open_remainders.py`.
  Expected to fail: `test_export_downtime_is_marked_beside_other_domain` and `test_short_export_downtime_is_marked_with_new_address_or_over_tcp` in `faults/live/test_router_maintenance.py`.
- **Still open.** There is no mark while another session of the address continues, or for a downtime under a minute with a new address or over TCP.
