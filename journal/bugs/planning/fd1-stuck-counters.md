# FD1: counters that never change proved an outage

- **Found by.** The model tester of counters and network tables.
- **Symptom.** An agent always returned 0, as many do for VLAN interfaces. With the tolerance of 100 that the manual advises for wrong
  counters, 20 minutes of a failed meter were measured with 0 bytes, and billed.
- **Cause.** Unchanged counters were taken for proof, although nothing showed that they count.
- **Fix.** Only working counters prove an outage. They do not in an hour with a mismatch, or with a tolerance of 100. Neither do those of an
  interface that is up and has never counted a byte.
- **Rejected.** Requiring that the tap has seen the counters rise. Each restart of a tap would then block the bill of an idle backup link.
- **Cost.** A real outage of a link with a tolerance of 100 needs `links declare-outage`.
- **Not covered.** Counters that freeze at another value than 0 still prove an outage in an hour without any record. The hour in which they froze
  has a mismatch if records continued. If the meter failed at the same moment, the input equals that of an outage.
  `test_counters_that_freeze_as_the_meter_fails_prove_no_outage` is that expected failure. Its input is that of `test_only_working_counters_prove_outage[control]`, an idle link.
  Counters that froze in an earlier hour could be told apart, but each check would then depend on all earlier ones, and that hour already blocks the bill of its period.
- **Test.** `test_counters_that_never_change_prove_no_outage`, `test_only_working_counters_prove_outage`,
  `counters_that_have_never_counted_prove_an_outage_only_while_down`.
- **Hours of 0.5.0 (VB5).** The model tester of this change found that they kept their false outage. A new leader now checks those again that have an outage
  and a tolerance of 100: `test_false_outage_is_not_billed`.
