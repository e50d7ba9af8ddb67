# K17: framing had no effect without packet counts

**Found by.** The model tester of what the manual admits.

**Symptom.** A bill stated 38 framing bytes, and had the total without them.

**Cause.** A missing packet count is 0.

**Fix.** A draft or adjustment with framing is refused if over 0.1% of its bytes are in intervals without packets. Issued bills are still shown. At first the check used the sums of a group, so one link with packet counts hid another without them. It now applies to each link before the sum.

**Cost.** Such a contract needs packet counts or `--framing-bytes 0`. Records without packets that share their link, interval and direction with counted ones are not detected, because reports hold only the sums.

**What remains.** Two records of one cell with 1,000 bytes each and 2 and 0 packets give the same report as two with 1 packet each. The first pair needs a refusal and the second a bill, so no rule on published reports can fix this. For new data, a counter in `SourceQuality` could. An attempt ended after adding the field: the schema test refuses it, because it changes the released format `report 3`. Batch headers and sums store that type too, so each would need a new version, and both encodings during a rolling upgrade. That was not written. Testing each label's or application's cells instead of the sums needs no format, but finds such records only where no counted one has their class, so it was rejected too.

**Test.** test_framing_bytes_are_billed_or_reported_as_ineffective in faults/known/test_known_decoding.py, and faults/planning/test_mixed_packet_counts.py, whose case `same_direction` still fails.
