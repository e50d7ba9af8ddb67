# K13: the counted meter was forgotten beyond the limit of interface pairs

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 3,476,020 bytes for 3,000,020 after a takeover with 1,500 pairs.
- **Cause.** The table and the position are bounded, and dropped choices silently.
- **Fix.** Both keep the latest time of a dropped choice. A pair whose first record begins within 10 minutes of it is marked. A takeover gets the choices that the position lacks from the [decoder checkpoint](../live-input/k15-application-names.md).
- **Cost.** Beyond the table's bound, or with a checkpoint that lacks a choice, the result is marked, not exact: a higher bound would only move the fault. The exact case with 70,000 pairs still fails.
- **Test.** `test_counted_copy_continues_after_takeover`, and the `marked` variants of the K13 tests in `faults/known`.
- **No exact result past the table's bound.** With enough pairs, two inputs that differ in one pair's first meter leave the same bounded state. The same next egress record is a copy after one, and an original after the other.
