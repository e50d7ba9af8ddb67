# N359: a sequence gap between a backfill and the first live message was no loss

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** An interval was measured with 220,000 of 600,000 bytes.
- **Cause.** For [N250](n250-gap-between-kinds-of-input.md), the position had only the ends of live sequences.
- **Fix.** It has the first message of each domain too. A file that ends up to 10 minutes before it marks the gap, until files fill that or cover the message's time.
- **Cost.** About 20 bytes of the position for each domain that begins in mid-sequence. A longer gap is not marked, because files of other formats may fill it. It has an unmeasured interval, but the two at its edges count as measured.
- **Test.** `faults/live/test_backfill_gap.py`.
- **Second fix.** Even a short gap was unmarked if the first live message had waited for its template, because any step fitted its unknown record count.
  That count now matters only for an exporter whose numbers include a message's own records. `test_first_live_message_without_template_shows_gap` shows it.
- **Tried.** With a limit of a day, `test_long_gap_between_backfill_and_live_input_is_marked` passes. But a CSV file with all records of that gap then leaves three exact intervals
  partial for good. Its rows cannot lift the mark, since they equal a second router's ([N396](../files/n396-complete-backfill.md)). An unfilled long gap already makes its statement incomplete, so the limit stays.
