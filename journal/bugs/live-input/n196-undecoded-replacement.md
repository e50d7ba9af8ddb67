# N196: a replacement that awaited its template counted twice after a cancellation

- **Found by.** The model tester of the fixes of cancellations.
- **Symptom.** 20,000 bytes counted as 40,000, complete.
- **Cause.** The tap paused once it had read its spool, although the decoder still held data.
- **Fix.** It pauses only while no data waits for a template or options.
- **Cost.** A cancellation is refused if data waits for over 35 s.
- **Test.** `test_undecoded_replacement_counts_once`.
