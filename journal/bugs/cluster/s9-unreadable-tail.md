# S9: one unreadable segment kept taps from starting

Found by the model tester of storage.

- **Symptom.** After a power loss, "the end of stream 0/0 is unknown", for ever.
- **Cause.** A restarted node with read errors refused every request for a tail.
- **Fix.** After three rescans it answers, and states the errors. The seal then needs a readable response from the other node of each pair.
- **Cost.** It takes effect at cluster version 4. If that other node has restarted too, it may have an old disk, so the time after a
  live stream's seal is marked as partial.
- **Test.** `test_tap_resumes_after_power_loss_with_unreadable_segment`.
