# N441: a mapped interface that got a new index was lost without a mark

- **Found by.** The model tester of input.
- **Symptom.** Half of a link's bytes were missing in measured intervals, although the interface table showed the new index.
- **Cause.** Only the names of mapped indexes were compared.
- **Fix.** If two tables have the name under an unmapped index and lack the mapped one, that counts as its renaming to `moved-to-INDEX`.
- **Cost.** Two numbers for each mapped interface in position and collector 4.
- **Test.** `test_mapped_interface_with_new_index_is_marked` in `faults/live/test_router_maintenance.py`.
