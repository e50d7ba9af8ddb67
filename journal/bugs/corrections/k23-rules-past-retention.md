# K23: past retention, a late flow got the oldest retained rules

- **Found by.** The model tester of the recorded bugs.
- **Symptom.** 1,000 bytes got the later label `streaming` instead of `video`.
- **Cause.** The schedule of the rules was cut at the floor.
- **Fix.** Each period that leaves the schedule becomes a document in the archive, from which corrections past retention read it.
  For the time whose periods 0.3.0 has dropped, a published hour supplies the first rules that it names.
- **Cost.** One small document per change of the rules. Nothing shows when the rules changed within such an hour, which rules an
  hour without records had, or a reclassification that left the hour unchanged. 0.2.0 also dropped the rule texts.
- **Test.** `test_late_flow_gets_rules_in_force_at_its_start` and `test_late_flow_gets_rules_that_expired_before_upgrade`. The
  simulator now compares the rule variants of hours with unjoined records too.
