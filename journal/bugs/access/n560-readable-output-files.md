# N560: other users could read the files of `--output`

**Found by.** The model tester of operations.

**Symptom.** Statements and bills had mode 0644, and the directory of `convert` 0755. docs/operating/security.md promises 0600 and 0700.

**Cause.** Both were created with the default mode.

**Fix.** They are created with the promised modes. An existing file keeps its own. The subdirectories of a watched directory
still follow the umask, because the uploader's user cleans them.

**Cost.** A user who shares a new file must change its mode.

**Test.** faults/planning/test_output_permissions.py.
