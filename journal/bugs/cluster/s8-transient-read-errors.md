# S8: transient read errors deleted the retained log

Found by the model tester of storage.

- **Symptom.** After 20 s of read errors the floor jumped, and a late half stayed unjoined.
- **Cause.** Unreadable copies counted as lost after 5 s.
- **Fix.** Inventories name unreadable segments and blobs. While those may hide the data, it is neither recomputed nor released.
- **Cost.** If the other copy is lost too, the operator must delete a file that stays unreadable, or replace its disk.
- **Test.** `test_transient_read_errors_delete_no_batch`.
