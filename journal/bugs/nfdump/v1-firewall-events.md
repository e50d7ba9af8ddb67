# V1: firewall events through current nfdump counted twice, or at the flow's start

- **Symptom.** 8 Mbit/s was billed as 102 (1.7.9) or 96 (1.8.1).
- **Cause.** The reader expected `last` in 1970. nfcapd 1.7.2 to 1.7.9 overwrites both times with that of the event, and 1.8 copies `first` to `last`.
- **Fix.** An event ends at `t_event`. Where the start is gone, the table of totals keeps it from the creation event or the first update.
- **Cost.** A second entry for each connection. A teardown without any earlier event marks the hour before it. 1.8 also drops the end of an event that has no event time; that cannot be seen (read, not run).
- **Test.** `faults/formats/test_nfdump_versions.py`.
- **Missing first events.** If the file with a connection's creation and first updates is never saved, the rows of nfdump 1.7.2 to 1.7.9 look like an export without creation events. The teardown then adds the missing bytes after the last update, unmarked: 1,500,000 instead of 300,000 bytes in that interval. The total is right. No rule on the rows can tell the two apart, and a test of the remainder's size would be a threshold. Such a teardown therefore states an assumption, which `omits_creation_events` confirms.
