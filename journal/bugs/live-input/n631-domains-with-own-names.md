# N631: two domains' names for one index made an exact link partial

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** All 12 intervals were exact and partial.
- **Cause.** The fix of [N450](n450-names-of-other-domain.md) took the first domain for the second's predecessor, until it repeated its interface table.
- **Fix.** A predecessor has begun earlier, and has no message in the interval after the successor's first table.
- **Cost.** A domain that is added beside a running one, with another name for the index, marks the link until the next interval. That mark is lifted. It stays if a concurrent domain ends before the other first names the index ([N734](n734-renaming-with-cached-flow.md)).
- **Test.** `faults/live/test_domains_with_own_interface_names.py`.
