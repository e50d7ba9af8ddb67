# N738: a complete backfill gets a false gap if sequence numbers include a message's own records

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** One exact interval is partial.
- **Cause.** If all messages of the file have one record count, they do not show that numbering. The second fix of [N359](../live-input/n359-gap-before-live-input.md) then presumes the standard one for a first live message that has waited for its template.
- **Still open.** That fix stays, because its bug left a real gap without a mark.
- **Test.** `faults/live/test_backfill_of_full_messages.py`.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
