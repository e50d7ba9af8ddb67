# N446: a raised sampling interval made a link with two meters partial from then on

- **Found by.** The model tester of input.
- **Symptom.** 12 exact intervals were partial, with 234 rejected records.
- **Cause.** A meter's pause needs 32 sampled packets, and the interval was taken from the smallest record that the pair ever had.
- **Fix.** For sampled records, the greatest common divisor of the dropped packet counts applies if it is larger.
- **Cost.** One number in each stored sum. Sampled records that all have one packet count show a pause only from 32 records.
- **Test.** `test_sparse_pair_is_no_meter_pause_after_rate_change` in `faults/live/test_healthy_router_marks.py`.
