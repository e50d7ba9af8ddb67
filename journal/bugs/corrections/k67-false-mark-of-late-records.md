# K67: a release marks a published hour that lacks nothing (open)

- **Found by.** The model tester of known issues.
- **Symptom.** An hour had its exact 620,000 bytes and 2 partial intervals.
- **Cause.** A stream that had late records is presumed to have more in its unknown last batches. And a range of lost batches
  counted as unplanned if its last one was.
- **Fix.** Only of the second cause: lost batches are described in two parts, divided at the last saved prefix that was planned.
  For the first, taps announced their late batches, and only an announcement caused the mark. That hid a loss (N151), and was
  undone. Saving must not wait for a leader, so a tap that is cut off and then destroyed with its nodes leaves the same state
  whether or not its last batches were late.
- **Cost.** One saved prefix for each stream with unplanned batches. A withdrawal and a resend lift the mark.
- **Test.** `test_release_does_not_mark_hour_that_counts_its_late_records` still fails in most runs. The division has no test of
  its own.
