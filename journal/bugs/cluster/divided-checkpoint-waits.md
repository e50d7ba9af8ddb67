# Each pass of a divided owner waited 8 s for the report

- **Found by.** Simulator seed 7001622 on de49bce6: a zone is lost, the two remaining disks are full, and the flows exceed the memory budget.
- **Symptom.** An hour was published 140 s after its step was planned, and the seed missed its 180 s. No result was wrong.
- **Cause.** A checkpoint gives way to a due report for up to 8 s. An owner that takes some partitions at a time stores one checkpoint per pass, and the next pass
  waits for it. The report waited for those passes, so 24 of them each took the whole 8 s.
- **Fix.** Such an owner's checkpoint does not wait.
- **Test.** That seed passes, with 19 divisions and no such wait. It is no permanent test, because a seed's history changes with the code.
