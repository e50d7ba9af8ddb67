# N451: the IPFIX files of two routers with one domain id were all partial, or unmarked when one router's ended

- **Found by.** The model tester of input.
- **Symptom.** 12 exact intervals were partial, with 539,000,000 lost records. When one series ended, half the bytes were complete.
- **Cause.** A file could extend only the domain's latest range of messages, so alternating files left fragments, between which gaps were found. The coverage monitor saw both routers as one domain.
- **Fix.** A file extends whichever range it continues. The intervals with two concurrent sequences count as those of a second process, whose silence is marked like any other.
- **Cost.** [N713](n713-renumbered-copy.md) was a regression. Two series are not told apart while the one with lower numbers, by under 2^27, always ends its files first.
- **Test.** `faults/files/test_equal_domain_series.py`.
