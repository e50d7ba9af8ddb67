# N262: deltas with repeated starts counted twice when they were piped in again

- **Found by.** The model tester of input.
- **Symptom.** Intervals were measured with about 8,400 bytes for 5,000.
- **Cause.** The interim table was reset only for the stream that began running totals. A repeated delta got its flow's start, and so equalled no saved record.
- **Fix.** The spool's decoder keeps the table from before the latest piped IPFIX stream, and restores it if that stream begins again. Any other repeated delta, of IPFIX or of nfdump, gets its earlier start from the list of [N83](../live-input/n83-piped-withdrawn-rows.md).
- **Cost.** A second copy of the table, and that list, in memory and in snapshots.
- **Test.** `faults/live/test_repeated_ipfix_pipe.py`.
- **Still open.** The list has 5 minutes. Older repeated deltas still count twice, in partial intervals. A longer list only moves that bound.
