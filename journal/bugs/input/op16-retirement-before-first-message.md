# OP16: the printed retirement of a domain that never sent did not end its entry

- **Found by.** The model tester of an operator's work.
- **Symptom.** After `exporters retire ... --at 2000-01-01T00:00:00Z`, `status` kept "intervals to 2000-01-01T00:00:00Z are partial", with the same command.
- **Cause.** A declaration without a date begins at 0, before the earliest time that a command accepts.
- **Fix.** A retirement at that earliest time counts from 0.
- **Cost.** None.
- **Test.** `printed_retirement_ends_the_entry_of_a_domain_that_never_sends` in `splitpath-proof`.
