# K9: two exporters with equal numbers shared a session without a mark

- **Found by.** The model tester of known issues.
- **Symptom.** 60,060 bytes for 120,000, complete.
- **Cause.** A new port with the expected number always continued a session, and a repeated number was taken for an exporter that does not count.
- **Fix.** A new UDP port that redefines a template begins its own session, unless the old one has options that a port change would lose. In a shared session, different records with one number mark their interval and raise an alarm.
  Alternating NetFlow v9 numbers do so once a template id has had two definitions.
- **Cost.** After a port change with a redefinition, data of the other templates waits for them. Exporters that still share a session are marked, not exact: nothing in a datagram from one port tells which has sent it.
- **Test.** `test_processes_with_equal_sequence_numbers_*` and `test_netflow_v9_routers_with_equal_uptimes_are_exact_or_marked` in `faults/known/test_known_decoding.py`.
