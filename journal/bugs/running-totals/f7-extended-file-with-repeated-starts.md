# F7: an extended IPFIX file with repeated starts added saved bytes again

**Found by.** The model tester of files.

**Symptom.** 3,889,580 bytes for 3,000,000, with exit 0.

**Cause.** Under the exporter state that has seen them, the saved records get their flow's start. Their pieces before the
ledger entry's times looked new.

**Fix.** All pieces of a record in the byte-identical prefix are skipped if nothing of that entry was withdrawn or lost.

**Cost.** None measured.

**Test.** `faults/files/test_repeated_starts.py::test_extended_file_counts_once`.
