# S16: a release erased the marks in the lost batches

- **Found by.** The model tester of storage.
- **Symptom.** The interval of a rejected row was complete once its batch was lost and released.
- **Cause.** Only the byte totals around the lost batches were compared, and the released segment format keeps no times of marks
  outside their batch.
- **Fix.** A tap announces the intervals of its marks to the control state before it saves them. If the loss counters around the
  lost batches differ, the release marks those intervals, and the time from the preceding watermark to the stream's last record or
  to the present. Without an announcement, as before `nodes finish-upgrade`, it marks all of the stream's unpublished time.
- **Cost.** One Raft commit for each batch that marks other intervals than the last, awaited for at most 0.3 s and then repeated
  in the background. An unannounced mark of a published hour is still erased: the alternative marks every hour of a stream
  that may have run for months.
- **Without a leader,** a batch could be confirmed whose mark or late record precedes the watermark, and then be lost with its tap. Message ranges show that
  for IPFIX and NetFlow. A tap with a pipe now saves such a batch only after its announcement. Its spool holds the input until there is a leader
  (`test_mark_before_watermark_is_saved_only_after_its_announcement`).
- **Test.** `test_release_keeps_interval_of_lost_mark_partial`, `test_release_keeps_lost_mark_before_watermark`,
  `test_release_keeps_lost_mark_during_upgrade`.
