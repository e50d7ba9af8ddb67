# N540: a health check from an allowed host made an interval partial

- **Found by.** The model tester of input.
- **Symptom.** One datagram that was no export, or one HTTP request, left a mark that only a withdrawal lifted.
- **Cause.** All input with an invalid header counted as an undecodable set.
- **Fix.** A connection with text, and a datagram from a port without a session that begins with no version of NetFlow, IPFIX or sFlow, are ignored and logged.
- **Cost.** Export in DTLS or as text to a listener is only logged, as it is from a refused host.
- **Test.** `faults/live/test_other_protocols.py`.
