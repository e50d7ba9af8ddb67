# K54: a takeover lost waiting data, and the sampling rates of many domains

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 60,000 bytes for 120,000, and 693,107 for 800,000 with 400 domains. Both were marked.
- **Cause.** The position did not say which sets were waiting, so the standby discarded its copies. The limit on session states applied before compression.
- **Fix.** The position has the count and digest of each session's waiting sets, and up to four ids without a template. The
  standby keeps its copies; if they match, they continue to wait, and the mark is retracted. Otherwise those with such an id do,
  and the mark stays. The limit of 32 KiB applies after compression.
- **Cost.** Position and spool 4. Differing copies that wait for options, a second takeover before the exporter's next message,
  and states beyond the limit are still marked, not exact.
- **Test.** `test_data_that_waits_for_template_survives_takeover` and `test_sampling_rates_continue_after_takeover` in `faults/known/test_known_takeover.py`; `pending_data_is_unmarked_only_if_both_taps_have_the_same_sets`.
- **Examined, not run.** A waiting set that only the killed tap has received is in no batch and no other spool, so no takeover can decode it. The position would have to hold the sets
  themselves, up to 256 MiB in every batch header. The tap's return cannot send it either: the position has passed its message, and does not say which sets the standby has counted.
