# N443: a takeover replaced the standby's templates by those of the other destination

- **Found by.** The model tester of input.
- **Symptom.** With exchanged template ids, 7,200,000 bytes became 1.5 TB in 504 hours.
- **Cause.** The saved templates and options always replaced the standby's, and supplied those that it lacked.
- **Fix.** Without a common message, the session whose sequence number is nearer to the next message keeps its templates and options.
  If that is the standby's, data whose template came only from the position waits for the standby's own. The saved one applies when that wait times out, and is then in doubt.
- **Cost.** Such a takeover holds the watermark until the next template, even if the ids are equal. A list of templates in collector 4.
- **Test.** `faults/live/test_separate_destinations.py`.
- **Later.** A standby without any message of the domain still used the saved templates. It now waits too, unless the profile declares shared ids: see [message ranges](../../design/message-ranges.md).
