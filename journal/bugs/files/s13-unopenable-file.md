# S13: one file that could not be opened stopped a node's start

Found by the model tester of storage.

- **Symptom.** The node exited with "cannot open the blobs".
- **Cause.** Loading stopped at the first error.
- **Fix.** The file counts as unreadable, raises an alarm and is tried again.
- **Cost.** None.
- **Test.** `test_node_starts_with_file_that_cannot_be_opened`.
