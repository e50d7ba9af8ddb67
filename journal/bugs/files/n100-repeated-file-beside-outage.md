# N100: a repeated file stopped a watching tap during an outage

- **Found by.** The model tester of the storage fixes.
- **Symptom.** With both holders of a published batch down, the files after a repeated one were not saved.
- **Cause.** The fix of O9 waited for all of the tap's retained batches.
- **Fix.** It waits only if an unavailable batch can have records of the file's time that no published hour counts. Such a file
  may be lost, and the reports wait for the same nodes. After 3 s, a watching tap leaves a wholly repeated file in its directory,
  and sends the later ones. Its watermark waits for that file.
- **Cost.** A second collection of inventories for each repeated file during such an outage.
- **Test.** `test_new_file_is_saved_while_holders_of_published_file_are_down`,
  `test_new_file_is_saved_while_holders_of_unpublished_file_are_down`.
