# OP3, OP13: a gap did not mark records that were older than the profile declared

- **Found by.** The model tester of an operator's work, with pmacct 1.7.7.
- **Symptom.** With the manual's recipe, records came 5 minutes late. A gap marked 2 minutes, and the interval before was measured with 81% of its bytes.
- **Cause.** `get_max_age_ms` preferred the declared age to a greater observed one. The recipe lacked pmacct's idle timeouts.
- **Fix.** A gap marks the greater of both ages, up to an hour more than declared, which is pmacct's longest idle timeout. Without that limit, no declaration lifted the marks that one record with a wrong start had widened (`faults/live/test_silence_after_long_record.py`). The recipe has the timeouts with which the tester measured at most 76 s.
- **The limit of an hour** left a gap unmarked if records waited for two. It now applies only if the operator has declared such ages for another time of that exporter, which is how those marks are lifted.
  A run does not say when it had its oldest record, so old records of both kinds in one stream are still cut to that limit.
- **Cost.** One very old record widens the marks of its stream's gaps, until that declaration.
- **Test.** `faults/remedies/test_gap_after_old_records.py`. The recipe has no test.
