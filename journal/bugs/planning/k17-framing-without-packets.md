# K17: framing had no effect without packet counts

**Found by.** The model tester of what the manual admits.

**Symptom.** A bill stated 38 framing bytes, and had the total without them.

**Cause.** A missing packet count is 0.

**Fix.** A draft or adjustment with framing is refused if over 0.1% of its bytes are in intervals without packets. Issued bills are still shown. At first the check used the sums of a group, so one link with packet counts hid another without them. It now applies to each link before the sum.

**Cost.** Such a contract needs packet counts or `--framing-bytes 0`.

**Mixed records.** Two records of one cell with 1,000 bytes each and 2 and 0 packets give the same report as two with 1 packet each, so no rule on the reports of 0.4.0 can tell them apart. From cluster version 5 on, a tap counts `bytes_without_packets`.

The obvious place was `SourceQuality`, and an earlier attempt ended there. It is part of the spool, the source positions and the decoder's state too, and every link without packet counts would have had a "defect". The counter is in `TapCounters` instead, which already goes from a block's header to the report through every correction and withdrawal. Only the segment, the sums and one report section change, and each keeps its old version while the counter is 0, so other hours keep their digests.

A record's packets are divided among its intervals, so a piece can have bytes and 0 packets. Those bytes are not counted. Hours that earlier releases saved keep the old check.

**Test.** test_framing_bytes_are_billed_or_reported_as_ineffective in faults/known/test_known_decoding.py, and faults/planning/test_mixed_packet_counts.py.
