# N710: a watched directory silently ignored symbolic links and subdirectories

- **Found by.** A model tester's lead, reproduced by a model developer.
- **Symptom.** Their records were never sent, and nothing said so.
- **Cause.** The listing took only regular files.
- **Fix.** A symbolic link is read and moved like a file, after it was made absolute. One with an inaccessible target is refused and marked until that target returns. A link to a file of the directory itself, such as `latest`, is ignored. A file in a subdirectory raises the `refused_file` alarm once it is older than `--max-delay`.
- **Cost.** Subdirectories are still neither read nor marked. One with new input cannot be told from an operator's store of withdrawn files, which must not count again, nor from an archive, which must not block a bill. Such a store raises the alarm until its name begins with a dot.
- **Test.** `faults/files/test_watched_symlinks.py`.
  Expected to fail: `test_file_in_subdirectory_is_counted_or_marked` in `faults/files/test_watched_subdirectory.py`.
- **In 0.5.0.** Files in subdirectories are now marked in place, under their inodes, until they are moved up or hidden.
