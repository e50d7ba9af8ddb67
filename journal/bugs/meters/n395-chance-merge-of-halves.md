# N395: one chance match of two-way records drops all later reply halves without a mark

- **Found by.** The model tester of the repairs.
- **Symptom.** An ingress-only two-way exporter has each connection once. In its first message, one remote peer exchanges 76 bytes each way with two local hosts, in one outbound and one inbound connection. All later intervals are measured with 300,000 of 573,000 bytes. With 77 bytes in one connection, they are exact.
- **Cause.** `merge_halves` of [N350](n350-opposite-two-way-meters.md) merges a pair for good after one match of any size, although the marks need 16 matches below 100 kB.
- **Fix.** A match below 100 kB merges nothing if the remote endpoint has the same bytes in the other direction. Connections of one protocol from opposite sides match only if requests and replies have equal sizes.
- **Cost.** Opposite meters whose first connection is small and symmetric stay unmerged, which is the open part of N350. A chance match of asymmetric first connections still merges.
- **Test.** `faults/formats/test_two_way_chance_merge.py`.
