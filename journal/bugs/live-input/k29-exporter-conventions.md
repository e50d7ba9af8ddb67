# K29: exporter conventions were tested only on synthetic messages

- **Found by.** The model tester of recorded bugs.
- **Symptom.** None: not reproduced.
- **Test.** `faults/formats/test_real_probes.py` runs real probes on a capture file, and each interval is measured and within 1% of the captured bytes. softflowd: NetFlow v5, v9 and IPFIX, two-way records, four kinds of time,
  sampling, and an uptime that wraps. pmacct: the three versions with an active timeout of 10 s. The sequence rules agree with RFC 3954 section 5.1 and RFC 7011 erratum 4396, and element 1 with its IANA definition; only excerpts were read.
- **Still open.** No router was used. Totals in elements 1 and 2 and late sampler tables are still tested only on synthetic messages.
