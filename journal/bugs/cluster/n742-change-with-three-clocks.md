# N742: with three clocks that all disagreed, a change was backdated

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** With two clocks 40 and 20 days behind, `contracts set` without `--from` applied from 20 days earlier.
- **Cause.** The check of N659 compared the two medians, which are the same clock if the number of clocks is odd.
- **Fix.** A majority of the clocks that answer must be within one interval. The refusal no longer suggests `--from`, which `bills issue` lacks.
- **Cost.** Without such a majority, a change is refused even if the median is right.
- **Test.** `faults/recovery/test_change_with_three_clocks.py`.
