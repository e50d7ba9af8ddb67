# M12, G13: any host could make intervals partial

- **Found by.** The model tester of formats.
- **Symptom.** One byte or one connection from a refused address made an interval partial.
- **Cause.** Every refusal counted as a dropped datagram.
- **Fix.** Only a refused datagram or connection that begins like an export does so, because a router's address can change. An alarm counts all refusals and names the latest sender.
- **Cost.** A refused host that imitates an export header still marks intervals. No rule can fix that: a router of the link that `--allow-exporter` omits sends the same datagrams
  from the same address, and its loss must be marked. The two cases of `test_refused_export_marks_only_if_it_is_of_the_link` are that pair.
- **Test.** `test_refused_sender_marks_no_interval` in `faults/formats` and `faults/limits`.
- **Since 0.5.0.** The operator tells the pair apart: `--ignore-exporter` names the senders that export nothing of the link, and the alarm names that option.
