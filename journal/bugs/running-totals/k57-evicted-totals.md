# K57: a forgotten running total counted again as an estimate

- **Found by.** The model tester of known issues.
- **Symptom.** 90,000 bytes for 60,000 in a complete hour.
- **Cause.** An evicted total only made its successor an estimate, which blocks no bill.
- **Fix.** After the table has overflowed, a long total that began before the evicted ones ended marks its intervals as partial. So does one whose predecessor has expired after 3 hours, if the exporter has an active timeout.
- **Cost.** Exporters with over 900,000 totals per active timeout have only partial intervals.
- **Test.** `test_running_total_after_table_overflow_is_marked` in `faults/known`, and `test_total_whose_predecessor_has_expired_is_marked` in `faults/live`.
- **Still open.** No exact result is possible in bounded space. With enough open flows, two inputs that differ in one flow's total leave the same state, and the same next record needs two different increases.
