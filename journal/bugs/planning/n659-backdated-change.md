# N659: with one of three nodes down, one slow clock backdated a change

- **Found by.** The model tester of the core.
- **Symptom.** `contracts set` and `links set-capacity` without `--from` applied from 40 days earlier, and changed past bills.
- **Cause.** Of two clocks that disagree, the cluster's clock is the earlier. That is safe for a watermark, but not for a date.
- **Fix.** A change without `--from`, and the issue or voiding of a bill, are refused if the two medians are over one interval apart.
- **Cost.** With one node down and another's clock wrong in either direction, those need `--from`, the node or a corrected clock. So
  does a first value. A smaller offset can still start a change one interval early.
- **Test.** `test_change_is_not_backdated`.
