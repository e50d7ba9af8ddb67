# An error without a bound is only an estimate (J8, J18)

**Found by** the review of the manual's admissions, and reproduced by the model reviewer of the code.

| input | symptom | state |
|---|---|---|
| Elements 23/24 with other bytes than 1/2 | 1 instead of 100 Mbit/s was billed, as an estimate | Fixed: the tap marks those intervals, until they are sent again with `--field` |
| A declared active timeout above 5 minutes | Flattened peaks were billed without a word | Fixed: `bills issue` needs `--allow-smoothed-rates`, and the bill has a note |
| A running total that was reset | The bytes between its last value and the reset were missing, as an estimate | Fixed: the tap marks the time since that value (`test_restarted_total_keeps_counting[reset]`) |
| Uptimes without a boot time | Bytes shift into the next interval | [Fixed](long-records-and-uptimes.md) |
| Records that are longer than the declared timeout | The decoder shortens them to that timeout, which invents a peak. A later declaration leaves them flattened | The same, after the failed attempt below |
| Long records without a profile | As above | The same |

**Cause.** The decoder called these records estimates, which block no bill.

The acceptance is an option of the bill, not a key of the profile. A key would change the link settings, the spool's position and the decoder's state, which all
hold profiles. Uptimes need such a key, or a flag in the version: a mark that nothing can accept would block a healthy exporter's bills for ever.

The first version of the marks for 23/24 covered all links of the exporter (VD4, found by the model tester of the fixes). Each record now marks its own links,
as faults/formats/test_post_counter_marks.py shows.

**A failed attempt.** Each batch stated its delta records of over 7 minutes, and the proof marked them while a profile ruled them out. That worked for a declaration
afterwards. With an earlier one, `limit_to_active_timeout` has already shortened the record, since it takes it for one with a repeated start. The statement belongs there, and
needs evidence that the exporter begins new records. `test_silence_after_long_record.py[wrong-start]` also expects such a record to mark nothing.

**Cost.** An exporter whose elements 23/24 rightly differ, as after an encapsulation, needs `--field ignore=23`. Only templates with both elements pay one more pass over their rows.

**Tests.** faults/review/test_review_bills.py: `test_reply_bytes_in_element_23_…` and `test_long_declared_timeout_…`.
