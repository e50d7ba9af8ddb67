# N245: the copy filter dropped one half of two-way records

- **Found by.** The model tester of input.
- **Symptom.** 3,240,000 bytes in and 360,000 out for 3,600,000 each, complete.
- **Cause.** The reply half of an ingress record is an egress record of the opposite pair, so it was taken for a copy of the requests of other connections.
- **Fix.** Reverse halves have their own choice of meter.
- **Cost.** A flag in spool 4, and the remainder of [N350](n350-opposite-two-way-meters.md).
- **Test.** `faults/formats/test_two_way_copies.py`.
