# L4: IPFIX datagrams that were lost before the first template left no mark

- **Found by.** The model tester of live taps.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes.
- **Cause.** A message with uncounted records explained any step, and its step was never checked later.
- **Fix.** Such steps are kept, and checked when the template gives the counts.
- **Cost.** Collector 4; about 100 bytes per waiting message.
- **Test.** `test_loss_before_first_template_is_marked` in `faults/live/test_hidden_gaps.py`.
