# N550: an unsampled IPFIX file was scaled if it was sent after a later, sampled one

- **Found by.** The model tester of the repairs, as a lead.
- **Symptom.** 6,000,000 bytes for 600,000 per interval, as estimates.
- **Cause.** A new session presumed the rate of the domain's latest session, even if that began later.
- **Fix.** A file is refused if it would be scaled by a rate that was announced only later, and only after a restart of the sequence numbers.
- **Cost.** A sampled backfill across a restart must begin with a file that has an announcement, or needs `--sampling-interval`. Without a restart the later rate still applies, as an estimate: an exporter that began to sample, and one that only repeated its options, write the same files.
- **Test.** `test_backfill_before_sampled_restart_needs_sampling_interval` and `test_backfill_of_same_sequence_is_scaled` in `faults/files/test_unsampled_backfill.py`.
