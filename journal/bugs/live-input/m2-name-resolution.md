# M2: no connection opened while the first name server was down

- **Found by.** The model tester of formats.
- **Symptom.** Taps exited, and restarted nodes never became ready. A name's first address also hid its second.
- **Cause.** One timeout of 3 s covered the lookup and all addresses. glibc asks the second server after 5 s.
- **Fix.** The lookup has no timeout. If it fails or takes 250 ms, the name's previous addresses are used. The addresses are tried
  in parallel, 250 ms apart.
- **Cost.** The first connection of a process to each name still waits for the resolver. Names with only an IPv6 address still
  need a `listen_address`.
- **Test.** `test_name_resolution.py`.
