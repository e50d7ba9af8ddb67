# N443: a takeover replaced the standby's templates by those of the other destination

- **Found by.** The model tester of input.
- **Symptom.** With exchanged template ids, 7,200,000 bytes became 1.5 TB in 504 hours.
- **Cause.** The saved templates and options always replaced the standby's.
- **Fix.** Without a common message, the session whose sequence number is nearer to the next message keeps its templates and options. The saved ones only complete them.
- **Cost.** None.
- **Test.** `faults/live/test_separate_destinations.py`.
- **Still open.** A standby that has had no template of its own uses the saved one. Its input equals that of a standby with a common numbering that started after a gap, for which STBY-5 demands those templates.
