# VH4 to VH6: what the rules for long, old and reset records missed or broke

**Found by** the model tester of marks, in b52e8152 and 4d07f7c5.

| Id | Symptom | Cause | Result | Test |
|---|---|---|---|---|
| VH4 | One lost datagram marked 20 hours of a healthy exporter of running totals, and `status` printed their withdrawal | [OP3's fix](op3-op13-records-older-than-declared.md) removed the limit of the observed age, and a flow's first total is as old as the flow | That part of the fix is undone. **Open:** the mark is still an hour too wide | `remedies/test_gap_after_old_first_total.py` |
| VH5 | nfdump's rows of 30 minutes got no `long_record`, and were billed without acceptance. A row with a repeated start was spread over 3 hours, unmarked | The decoder states a long record without a time, and the end of its message dates it. Rows are in no message | Fixed: a row states it with its own time. **Open** for `convert`, because a trace holds no statements | `bills/test_long_records_of_rows_and_traces.py` |
| VH6 | Two running totals that differ only in their type of service are one flow. If the second is smaller, that now counts as a reset, and marks the interval. If it is larger, the first one's bytes are lost, as in 0.5.0 | The key of a total has no type of service, which can also change within one flow | **Open,** not tried. The mark stays, because a real reset loses bytes | `live/test_totals_with_two_service_types.py` |
