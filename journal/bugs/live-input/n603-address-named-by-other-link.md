# N603: another link's mapping made an exact link partial after a takeover

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** All intervals from the takeover on were partial.
- **Cause.** The fix of N454 looked at the mappings of all links.
- **Fix.** It compares the link's own interfaces on both addresses.
- **Cost.** None.
- **Test.** `faults/live/test_address_named_by_other_link.py`.
