# N673: the interval after a sequence gap was measured with too few bytes

- **Found by.** The model tester of input.
- **Symptom.** With repeated starts and no announced active timeout, the interval after the mark lacked up to 9.6% of its bytes. With running totals, it got a part of a lost burst.
- **Cause.** A flow's next record starts at the end of its last received one, so its bytes are spread over the gap. The gap's mark ended at its export time.
- **Fix.** The mark also covers the longest recent record that has continued its predecessor, up to an hour. It is one mark, so it is lifted as before. That of a missing file of nfdump grows by the longest stated duration of the next file's rows, up to an hour.
- **Cost.** Such an exporter's gap can mark one active timeout more. Two numbers for each session in collector and position 4.
- **Test.** `faults/live/test_interim_record_after_gap.py`.
