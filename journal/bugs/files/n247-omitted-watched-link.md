# N247: a watching run without one link's mapping lost that link's records

- **Found by.** The model tester of clients and connectors.
- **Symptom.** An interval was measured with 20,000 of 50,000 bytes.
- **Cause.** A file moved to `sent/` once the links of the current run had saved it.
- **Fix.** The directory lists the links of its last run. A start that omits one that is not retired is refused.
- **Cost.** Moving a link to another input, or renaming a watching tap, needs a retirement or the deletion of that list.
- **Test.** `faults/files/test_watched_links.py`.
