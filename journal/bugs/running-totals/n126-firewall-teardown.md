# N126 (firewalls): a teardown was wrong if another run had counted its updates

- **Found by.** The model tester of input.
- **Symptom.** After a file, an interval was measured with 35,000 bytes for 5,000. After a takeover, the teardown's bytes were lost without a mark.
- **Cause.** A session that began in mid-sequence took a connection's first update for the only one so far. A teardown without its history counted 0, silently.
- **Fix.** A connection that began over a minute before such a session lacks its history. Its teardown adds nothing and marks its last intervals. Its first update is not spread over the earlier run's time.
- **Cost.** After a tap begins on a running firewall that sends updates, each interval in which an older connection ends is partial. The bytes since the last update are unknown there.
- **Test.** `faults/live/test_firewall_continuity.py`.
