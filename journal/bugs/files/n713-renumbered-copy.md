# N713: repeated IPFIX files made one router look like two, and two like one

- **Found by.** A model review of the fix of [N451](n451-equal-domain-series.md).
- **Symptom.** After a second collector's files of half an hour, all later intervals were partial, although exact. If each file of two routers was sent twice, the end of one series left half the bytes complete.
- **Cause.** Any two concurrent sequences counted as two routers, even with the same records. A repeated file began a new range of messages, so no range covered a whole interval.
- **Fix.** Intervals in which different files had the same records show no second router. A range that begins within another one is merged with it before they are compared.
- **Cost.** The exporter state of cluster version 4 lists up to 256 ranges of such intervals. Two routers with one domain id are not told apart while their files also repeat records of other input.
- **Test.** `test_renumbered_copy_is_no_second_router` and `test_end_of_series_is_marked_after_repeated_files` in `faults/files/test_equal_domain_series.py`.
