# L15, K65: datagrams that arrived after the report of their gap stayed lost

- **Found by.** The model tester of live taps.
- **Symptom.** With 75 open gaps, or a datagram that was 4 s late, exact intervals stayed partial.
- **Cause.** A gap is reported after 2 s, or at once above 64 open ones, and that report was final.
- **Fix.** A session keeps its latest 8,192 reported gaps for 2 minutes. A late datagram retracts its gap, and reports what remains on both sides. The position does not grow.
- **Cost.** The cumulative counters in `status` keep such gaps. The mark stays after a restart or takeover, and if the late datagram changes a rate or has a total that a later one has overtaken.
- **Test.** `faults/live/test_reordering.py`, and `test_reordered_datagram_is_no_loss` in `faults/known/test_known_marks.py`.
