# TF17: rows that were appended to a refused file had no mark (open)

- **Found by.** CI. `test_rows_appended_to_refused_file_are_marked[inside-last-column]` failed in one of two full runs. Alone it passed six times, and twice with 0.5.0.
- **Symptom.** The tap refused the file once, and logged nothing about its later rows. Their time was complete with about half of its bytes.
- **Cause.** Not traced, so it is not known whether 0.5.0 has it. The last write follows the move to `refused/` by 0.1 s, so the tap may record the file's state after that write.
- **Test.** That case, as an expected failure that depends on timing.
