# L1: a sequence jump on a new port or connection was no loss

- **Found by.** The model tester of live taps.
- **Symptom.** After a relay's restart or a reconnection, intervals were measured with 300,000 to 580,000 of 600,000 bytes.
- **Cause.** A message that was not recognised as a continuation began a session, and nothing compared it with the previous one.
- **Fix.** A new session marks the time since the last message of each open session of its address and domain. The mark is retracted if that session continues, as a second process does. A session that expires after an hour of silence stays listed for this purpose.
- **Cost.** A second process that starts beside a quiet one marks intervals until the quiet one sends again. Position 4.
- **Test.** `faults/live/test_port_change.py`, and `continuity.rs` in the live tests of `splitpath-source`.
