# N752: a link to a file with a temporary name was read

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Its cut last row left a false mark.
- **Cause.** [N710](n710-watched-links-and-subdirectories.md) tested only the name of the link.
- **Fix.** A link whose target has a temporary name is ignored, like that file.
- **Test.** `faults/files/test_watched_symlink_faults.py`.
