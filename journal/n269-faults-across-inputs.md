# N269: the marks of a silence or a renaming ended with the kind of input

- **Found by.** The model tester of input.
- **Symptom.** 300,000 of 600,000 bytes in measured intervals after a change between a socket and files.
- **Cause.** Files and live input each have their own coverage monitor.
- **Fix.** Each takes over the open faults of the other, if that has later records. Files leave their monitor in the position. A domain that was steady at the change is marked if it is missing for two intervals while another one continues.
- **Cost.** A new part of the shared position, after `finish-upgrade`.
- **Test.** `faults/live/test_inherited_faults.py` and `test_inherited_silence_end.py`.
- **Still open.** The exporter's loss totals, and the sampling rate of files, do not pass to the other input. That was not tried.
