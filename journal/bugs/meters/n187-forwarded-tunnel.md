# N187: one forwarded tunnel packet turned off the NAT64 detection

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 1,200,000 bytes for 600,000 in measured intervals.
- **Cause.** Tunnels and translation shared their evidence.
- **Fix.** Each has its own.
- **Cost.** A pair that both forwards and translates the same kind of packet is still not marked.
- **Test.** `faults/live/test_lifted_marks.py`.
