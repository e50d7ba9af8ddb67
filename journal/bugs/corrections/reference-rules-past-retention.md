# The reference model applied the old rules to records past retention

- **Found by.** Simulator seed 8001667 on 15f4ba95.
- **Symptom.** Three flows had the label of the new rules, and the reference model expected that of the old ones. All totals were equal.
- **Sequence.** The operator reclassifies from the oldest retained time. Every copy of a blob is lost, which raises the retention floor and ends the
  reclassification for the time below it. Late records of that time are then counted past retention.
- **Cause, confirmed.** The simulator was wrong. A correction of expired records uses the accepted schedule (`load_full_policies`), as in 0.4.0,
  so these flows have the rules that the operator requested. The flows that were already counted keep the old rules. Both hours have the notes on
  the reclassification and on the records past retention, and name both rule sets. The model had one schedule, into which `keep_applied_rules` wrote the old rules.
- **Fix.** The model labels the blocks past retention with the accepted schedule. It still requires exactly one label for each flow. The product is unchanged.
- **Test.** `records_past_retention_get_the_rules_of_an_unfinished_reclassification`, which runs the seed.
