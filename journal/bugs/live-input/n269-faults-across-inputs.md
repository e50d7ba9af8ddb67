# N269: the marks of a silence or a renaming ended with the kind of input

- **Found by.** The model tester of input.
- **Symptom.** 300,000 of 600,000 bytes in measured intervals after a change between a socket and files.
- **Cause.** Files and live input each have their own coverage monitor.
- **Fix.** Each takes over the open faults of the other, if that has later records. Files leave their monitor in the position. A domain that was steady at the change is marked if it is missing for two intervals while another one continues.
  A message that directly follows the other input's last one also takes its loss totals, and a link's first live run the files' sampling rates. Without that, bytes were unscaled and losses unmarked.
- **Cost.** A new part of the shared position, after `finish-upgrade`. Up to 1,024 rates and totals in it and in position 4.
- **Test.** `faults/live/test_inherited_faults.py`, `test_inherited_silence_end.py` and `test_inherited_options.py`.
- **Still open.** Files state no exporter, so nothing passes across a sequence gap, nor to a tap that has had live input before. The tap then begins like a new one.
  A link that returns to its first kind of input sees the other's messages as a sequence gap, so that time is exact but partial. That was not tried.
