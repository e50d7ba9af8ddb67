# S7: one full or hung disk failed queries

Found by the model tester of storage.

- **Symptom.** That node answered 503, or hung.
- **Cause.** A query had to write a missing file before it could read it.
- **Fix.** It reads the download from memory, and waits at most once for a hung write.
- **Cost.** Such a node downloads the file for each query.
- **Test.** `test_http_query_is_answered_by_node_with_faulty_disk`, `test_statement_is_not_delayed_by_hung_writes`.
