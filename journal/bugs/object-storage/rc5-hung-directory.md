# RC5: a hung directory store leaked threads and objects

- **Found by.** The model tester of recovery.
- **How it showed.** Three idle nodes grew by 235 MiB in 14 minutes.
- **Cause.** A timeout dropped only the handle of the blocking call.
- **Fix.** Each blocking call holds permits until it returns: 8 calls and 32 MiB for each node.
- **Cost.** A node writes at most 32 MiB to a directory at once, or one larger object.
- **Test.** `hung_directory_keeps_one_abandoned_object_and_few_threads`, and `test_hung_directory_store.py` in full.
