# J1, J21: full disks in an outage cost all history, or stopped saving

- **Found by.** A model's reading of the journal.
- **How it showed.** With one slow exporter clock, 35 days expired or nothing was saved. With a waiting reclassification, nothing was saved.
- **Cause.** A gap deleted only whole batches, and was forbidden while a command needed any of its time. A file that began in a gap was also compared with the store.
- **Fix.** A gap [starts after that time](../../design/stored-history.md#gaps-beside-waiting-work), and batches with late records lose their other blocks. The floor never replaces a gap.
- **Cost.** The command's time, the late records and their batches' headers stay on the disks. If those alone fill them, the taps wait.
- **Test.** `test_outage_with_full_disks_keeps_uploaded_time_correctable`, `test_correction_that_waits_for_store_delays_no_save`.

**Still open.** With a clock that stays behind, `test_outage_with_full_disks_keeps_uploaded_time_correctable[lasting-slow-clock]` failed in one of two full runs: two nodes stayed
at 85% of their budget after the gap was added, and the tap waited. It is an expected failure that depends on timing (J1).
