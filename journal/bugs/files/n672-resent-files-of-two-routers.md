# N672: after a withdrawal, the files of two routers with repeated starts were refused

- **Found by.** The model tester of input.
- **Symptom.** The original command failed with "First send that file again", and the withdrawn time stayed empty.
- **Cause.** The state of resent files was kept only if a file covered the end of the one before it, which can be another router's.
- **Fix.** It is also kept if the file's sequence numbers directly continue that state, or if its domains are new to it and it begins by that end.
- **Cost.** One more pass over such a file. Rows of nfdump have no sequence numbers, and routers can share a domain id: send such files again one router after the other.
- **Test.** `faults/files/test_repeated_starts_of_two_routers.py`.
  Expected to fail: `test_resent_files_restore_withdrawn_interval` in `faults/files/test_resent_alternating_files.py`.
- **In 0.5.0.** The state is also kept if no record starts before those of the file's first reading, which shows that it has all predecessors.
