# N684: resent IPFIX files lost the boot time of their series

- **Found by.** The model tester of input.
- **Symptom.** Their records were dated by their export, so an interval that was not withdrawn got 11% too many bytes.
- **Cause.** A late or resent file got only the templates and rates of its sequence.
- **Fix.** If its sequence had a template for the boot time before it, it takes that time from the sessions that it precedes, provided that they agree.
- **Cost.** Files of several routers with one domain id can still be dated by their export.
- **Test.** `faults/files/test_resent_uptimes.py`.
