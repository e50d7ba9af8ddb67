# K28: files with running totals were expected to yield new simulator failures

- **Found by.** The model tester of recorded bugs, by reading.
- **Symptom.** Of the seeds 100000 to 109999, 9,994 passed, and none counted a total twice or stalled. These failed:

  | Seeds | Failure |
  |---|---|
  | 104008 | After the loss of the exporter state, files without templates left an hour incomplete and unmarked |
  | 100390, 106730 | N160: a restored cluster refuses one of its voters |
  | 104223, 105041 | N161: a few flows have the labels of other rules |
  | 105896 | N162: a live tap's intervals are marked although nothing is lost |

- **Cause.** Seed 104008 was an error of the checker. The undecodable files had marked their intervals, and a later withdrawal of those intervals removed the marks, as it must. The checker knew that only of lost batches. The suspected cause, marks near the export time, did not apply to this seed, but is a bug too ([N320](../files/n320-undecodable-long-records.md)).
- **Fix.** The checker treats the records of a command that has reported undecodable sets as a reported loss. They are excused only in intervals that are withdrawn afterwards.
- **Cost.** None.
- **Test.** `withdrawal_removes_marks_of_undecodable_files` in `crates/splitpath-simulator/tests/seeds.rs`. The table is from `splitpath-simulator --seed 100000 --count 10000`, before the fixes of N123 to N128.
