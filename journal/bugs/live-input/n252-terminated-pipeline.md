# N252: a restart of `tail -F FILE | splitpath tap --stdin` lost rows without a mark

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 210,000 of 300,000 bytes.
- **Cause.** A signal to the pipeline terminates `tail` first, so the tap saw a regular end.
- **Fix.** A stop within 250 ms of the end interrupts the text, as in [L12](../cluster/l12-stopped-text-pipe.md). An end over 1 s after the last row is irregular, as in [N251](n251-truncated-pipe.md), if the next run's times do not continue it. The manual's command now has `-n +1`, which loses nothing.
- **Cost.** A piped run of over 1 s takes 250 ms longer. A writer that alone is terminated within 1 s of a complete row gives the same input as `cat` of a complete file, so that stays unmarked.
- **Test.** `faults/live/test_followed_file.py`.
- **In 0.5.0.** With `is_continuous`, the end of each run is a gap until its last row is repeated. That also covers N353 and N354.
- **The default.** An end that no later run repeats is the assumption `CompleteRun`, so the time from it to the next later record is partial. `is_continuous = false`
  states that each run is complete, and lifts those marks. `true` makes them permanent. No rule on times can decide: one missing row looks like a pause.
  The end of the very last run is closed by the operator's `--until` or next file, like that of a file which was cut at a row's end.
  Test: `test_rows_after_writer_that_exits_at_row_end_are_marked[default]`.
