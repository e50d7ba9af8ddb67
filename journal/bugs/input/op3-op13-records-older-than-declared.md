# OP3, OP13: a gap did not mark records that were older than the profile declared

- **Found by.** The model tester of an operator's work, with pmacct 1.7.7.
- **Symptom.** With the manual's recipe, records came 5 minutes late. A gap marked 2 minutes, and the interval before was measured with 81% of its bytes.
- **Cause.** `get_max_age_ms` preferred the declared age to a greater observed one. The recipe lacked pmacct's idle timeouts.
- **Fix.** A gap marks the greater of both ages, up to an hour more than declared, which is pmacct's longest idle timeout. Without that limit, no declaration lifted the marks that one record with a wrong start had widened (`faults/live/test_silence_after_long_record.py`). The recipe has the timeouts with which the tester measured at most 76 s.
- **The limit of an hour** leaves a gap unmarked if records wait for two, so that part is open. b52e8152 removed the limit, and was undone: the first running total of an old flow then widened every later gap by up to 31 days ([VH4](vh4-vh6-after-long-records.md)).
  A fix must leave first totals and repeated starts out of a message's age, which the decoder does not yet tell the link.
- **Cost.** One very old record widens the marks of its stream's gaps by an hour.
- **Test.** `faults/remedies/test_gap_after_old_records.py`. The recipe has no test.
