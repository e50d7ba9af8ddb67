# K53: input that only the standby received was discarded

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 119,000 bytes for 120,000 after one lost datagram, and 0 for a whole exporter. Both are marked.
- **Cause.** Nothing passed a standby's messages to the active tap, and a takeover sent only those of a downtime.
- **Fix.** The position lists up to 128 recent gaps, each with the digest of the message before it. A standby that has that
  message forwards the following ones through the stream's nodes. The active tap spools them, and decodes each like a late
  datagram, only while a reported gap lacks it.
- **Cost.** Cluster version 4, a second hash of each datagram, and up to 32 MiB on a node. The records are about 23 s late. These
  stay marked: gaps of over about 15 s, gaps within 25 s of a takeover or restart, exporters with running totals or repeated
  starts, and gaps before a change of a template or rate. A whole exporter stays marked too. Its messages can be those of a saved
  router under another address and numbering, so sending them could count twice.
- **Test.** `faults/live/test_forwarded_datagrams.py`; `test_input_that_only_standby_received_is_counted`, whose case
  `whole-exporter` still fails.
