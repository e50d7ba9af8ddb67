# N460: missing IPFIX files with over 2^27 records left no mark

- **Found by.** The model tester of input.
- **Symptom.** The intervals at both ends were measured with 200,000 and 400,000 of 600,000 bytes.
- **Cause.** Numbers that far apart were taken for unrelated sequences.
- **Fix.** Such a step between two files is marked like a restart ([N322](n322-restart-at-new-file.md)). The mark is lifted if either sequence turns out to continue, as with two routers.
- **Cost.** Only the first and last 10 minutes are marked, without a count of lost records.
- **Test.** `faults/files/test_large_sequence_gap.py`.
