# OP1, OP2, OP17: commands that `status` printed misread later input

- **Found by.** The model tester of an operator's work.
- **Symptom.** Pasted within 10 minutes of a rate change, the confirmation of the old rate halved all later bytes. The command for `active_timeout` also set `counters=deltas`, which doubled them.
  After a reboot, the only command was `numbering=per-file` for all time, which hid later losses.
- **Cause.** A command had no end unless its doubt was 10 minutes old, and it merged all assumptions about an exporter, also those that a profile contradicted. `Cause::Restart` ignored the kind of input.
- **Fix.** `CommandWriter::is_lasting` allows a command without `--to` only if later input would be read that way anyway. Any other value is confirmed for the intervals that have ended, and for that
  stream only. While a live tap still receives the only such interval, `status` says to look again. A run remembers whether a socket has received it, and such a restart gets no `per-file`.
  `exporters detect` proposes neither a rate that has ended nor a value that contradicts the profile.
- **Cost.** A router whose rate stays unknown needs the printed command without its `--to`. One byte for each run in the proof, from cluster version 6 on.
- **Test.** `faults/remedies/test_remedy_commands.py`.
