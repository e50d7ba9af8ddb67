# N102: audit entries had no copy after a return with an old disk

- **Found by.** The model tester of the storage fixes.
- **Symptom.** An entry was gone after that disk was lost.
- **Cause.** A copy was extended by offset, and was longer than the node's log.
- **Fix.** A holder appends the lines that its copy lacks. Each process sends its whole log once, and again if a copy has become
  shorter.
- **Cost.** A holder reads its copy for each request, at most once a second for each node.
- **Test.** `test_entry_is_copied_after_return_with_old_disk`.
