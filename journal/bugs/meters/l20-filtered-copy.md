# L20: a copy on no link displaced the copy on the link

- **Found by:** the model tester of live taps.
- **Symptom:** With `--interface 11.100` and one VLAN id per record, all outbound traffic was dropped, unmarked.
- **Cause:** Filtered records shared their choice of metering point with those on the link.
- **Fix:** Filtered records have their own key.
- **Cost:** Such a copy now adds to `filtered_bytes`. The keys change as in [L2](l2-address-family-meters.md).
- **Test:** `test_copy_on_no_link_does_not_displace_copy_on_link` in `faults/live/test_meter_copies.py`.
