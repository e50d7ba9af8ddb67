# N320: an IPFIX file without templates marked only the minute before each export

- **Found by.** The model that fixed K28, by reading.
- **Symptom.** An hour was complete without the 20 minutes of an undecodable record that was exported in the next hour.
- **Cause.** Until a session has decoded a record, its records were presumed to be 60 s old.
- **Fix.** In a file, they are presumed to be up to an hour older, which is the longest active timeout of routers.
- **Cost.** Such a file also marks the hour before it. A record that is older still is marked only in part.
- **Test.** `faults/files/test_missing_templates.py`.
