# N397: an added link whose first file precedes the sampling counts current files unscaled, as exact

- **Found by.** The model tester of the repairs.
- **Symptom.** An added link first gets one unsampled file, and then a current one without an announcement. Intervals are measured with 600,000 of 6,000,000 bytes, without an estimate. If another domain had announced a rate earlier, the unsampled backfill still counts ten times instead.
- **Cause.** The fix of [N330](../files/n330-added-link-backfill.md) decides once, by the first file and the earliest rate of any domain, whether the link takes the other link's sessions.
- **Fix.** An added link always takes the other link's sessions. Each file then gets the rates with which its messages were decoded before, which now includes no rate at all. If the same sequence announced a rate only afterwards, the added link gets the other link's partial mark.
- **Cost.** None. Messages before a domain's last 16 gaps or changes are no longer listed.
- **Test.** `faults/files/test_added_link_rates.py`; `test_added_link_marks_records_before_late_announcement` in `faults/files/test_unsampled_backfill.py`.
