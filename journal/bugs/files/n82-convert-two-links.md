# N82: `convert` subtracted one link's running totals from another's

**Found by.** A model review of the fix of F16.

**Symptom.** A link had 100 bytes per interval for 1,100, without a mark.

**Cause.** The totals passed to the next file whatever its times.

**Fix.** A file with a record that ends in the first half of the previous file is refused if the earlier totals change its
bytes.

**Cost.** Such a file is decoded twice. Files of different links for consecutive times still share totals.

**Test.** `faults/live/test_separate_totals.py::test_converted_files_of_two_links_keep_their_own_totals`.
