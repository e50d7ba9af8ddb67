# N140: past retention, a late flow got rules that 0.3.0 had already replaced

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** 1,000 bytes got the earlier label `video` instead of `streaming`.
- **Cause.** The fix of [K23](k23-rules-past-retention.md) took the first rules that the published hour names. They can have ended
  within the hour, or a reclassification can have replaced them without a new version.
- **Fix.** An hour that also names the oldest retained rules keeps those. The second case has no fix: 0.3.0 leaves the same state
  and archive after `activate` from the next hour as after a `reclassify` that changes no row, and they need opposite labels. The fix
  of K23 stays, because without it every hour before an activation is wrong. The audit log does not decide it either, since
  it also has the requests that were refused. If the rules were ever changed, such a version therefore has a note that its late
  records may have the labels of other rules.
- **Cost.** In the hour of a change, the flows before it get the later rules.
- **Test.** `test_late_flow_gets_rules_that_are_still_in_force`. Its case `unchanged-hour` still fails.
  `test_late_flow_with_unknown_rules_has_note` checks the note.
