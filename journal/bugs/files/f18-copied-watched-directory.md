# F18: a copy of a watched directory changed its meaning

**Found by.** The model tester of files.

**Symptom.** After `cp`, refused files lost their marks, and withdrawn files were sent again.

**Cause.** Marks were kept by inode, and every copied file has `mtime == ctime`.

**Fix.** A mark is kept under both the inode and the name. Only a file that has grown is recalled ([F4](f4-growth-in-sent.md)).

**Cost.** The marks take twice the space in the position.

**Test.** `faults/files/test_moved_watched_directory.py`.
