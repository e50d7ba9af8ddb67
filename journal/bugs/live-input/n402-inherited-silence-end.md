# N402: an inherited silence never ends if the next input names the exporter differently

- **Found by.** The model tester of the repairs.
- **Symptom.** One of two routers is silent when the link changes between a socket and nfdump files, or from a socket to IPFIX files with equal domain ids. It returns at once, but all later exact intervals are partial.
- **Cause.** `matches_domain` of the fix of N269 needs an equal domain id, but nfdump's rows have domain 0. An ambiguous domain never matches a file.
- **Fix.** Domains of two inputs are compared only by the fields that both state, for silences and renamings. Routers that share a domain id have all returned once IPFIX files have as many concurrent sequences with disjoint numbers.
- **Cost.** Input that cannot tell the silent domain from another one keeps the marks until `--retired-exporter`: nfdump's rows of one router's two line cards, a change between nfdump's rows and IPFIX without a sender, and equal domain ids on a pipe or with overlapping numbers. It equals the input of one exporter with more traffic.
- **Test.** `faults/live/test_inherited_silence_end.py`.
