# N573: `force-quorum` accepts a voter that was replaced while it was stopped

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** All five voters were destroyed, and the former one was started. The reports since its stop were gone.
- **Cause.** It never learned of its replacement (see N485), and observers do not know the voters.
- **Fix.** Not tried. Its log looks like that of a voter that fell behind, which the command must accept.
- **Cost.** None.
- **Test.** `test_override_from_replaced_voter_loses_no_report`, which fails.
