# TP14: a stored interface name was never checked

- **Found by.** The model tester of taps.
- **Symptom.** A router renumbered before it repeated its table, and another interface's bytes were measured for good.
- **Cause.** The monitor expected the first name that was announced while the index was mapped.
- **Fix.** The stored name precedes the first announcement, as if the router had made it when the mapping was stored.
- **Cost.** A `name` that was typed beside an `index`, and that the router spells otherwise, marks the link until `--confirm-interface`.
- **Test.** `faults/mappings/test_stored_interface_name.py`.
