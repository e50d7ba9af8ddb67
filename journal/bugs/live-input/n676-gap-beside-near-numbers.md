# N676: a missing IPFIX file is unmarked beside a router with the same domain id and near numbers

- **Found by.** The model tester of input.
- **Symptom.** 600,000 of 1,200,000 bytes in a complete interval.
- **Cause.** Since [N451](../files/n451-equal-domain-series.md), the other router's files form one range, which covers the gap by both its numbers and its times (read, not traced).
- **Fix.** None; not built. A range has only its ends, so it equals that of a merged file which does fill the gap. Chaining the ranges of single files instead still fills it if the other router's numbers are ahead. Undoing N451 would make every interval of two such healthy routers partial, at any distance of their numbers.
- **Cost.** None.
- **Test.** `test_missing_file_is_marked` in `faults/files/test_series_with_equal_domain_ids.py`, which fails.
