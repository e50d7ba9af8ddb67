# N114: beside a hung disk, a tap's comparison waited 10 s for each page

- **Found by.** The model tester of the core.
- **Symptom.** 50 rows took 70 s instead of 0.3 s.
- **Cause.** The tap asked one node after another, without a hedge.
- **Fix.** After 1.5 s it also asks the next node.
- **Cost.** A slow page can be computed twice. A stage of a correction still waits 30 s for a hung holder's filter.
- **Test.** `test_comparison_reads_other_copy_beside_hung_disk`.
