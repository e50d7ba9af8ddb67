# N399: copies under 100 kB count twice without a mark beside the router's own flows

- **Found by.** The model tester of the repairs.
- **Symptom.** The egress meter states input interface 0. Each forwarded flow of 90 kB comes with 20 flows of 100 bytes that the router sends itself. All intervals are measured with 5,460,000 bytes for 2,760,000.
- **Cause.** The fix of [N351](n351-discarded-packet-of-flow.md) weighs matches by their number instead of their bytes, so each unmatched sample lowers the score.
- **Fix.** A match with an egress record that lacks its input is always marked, because a router's own flow never has the key of a forwarded one. Other matches are weighed both by number and by bytes.
- **Cost.** None.
- **Test.** `faults/live/test_unknown_interface_small_flows.py`.
