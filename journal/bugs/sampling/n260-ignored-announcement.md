# N260: `--field ignore=34` had no effect on a learned rate

- **Found by.** The model tester of input.
- **Symptom.** 60,000,000 bytes for 600,000 in every later interval.
- **Cause.** The rates are stored with the session, and only an announcement replaced them.
- **Fix.** When the last options template with sampling fields comes again with those ignored, the rates become 1.
- **Cost.** None. Like every changed mapping, it applies from the template's next copy.
- **Test.** `faults/live/test_ignored_announcement.py`.
