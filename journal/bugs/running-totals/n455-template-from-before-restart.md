# N455: records that were decoded with a template from before a restart stayed measured

- **Found by.** The model tester of input.
- **Symptom.** 25 minutes were measured with 600 of 600,000 bytes per interval.
- **Cause.** A changed template marked earlier data only after a sequence gap.
- **Fix.** The use of an unconfirmed template counts like such a gap.
- **Cost.** None.
- **Test.** `test_records_decoded_with_template_from_before_restart_are_marked` in `faults/live/test_router_maintenance.py`.
