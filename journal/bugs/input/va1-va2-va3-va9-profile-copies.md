# VA1, VA2, VA3, VA9: the copy of a profile lost the original's values

- **Found by.** The model tester of this round's fixes. All four came with the [exact edits](../../design/exact-edits.md), and were never released.
- **Symptom.** After `--exporter A/2`, rows and files without that field got no profile, and 1% of their bytes. A file's change reached no copy of a profile without domains, nor a scheduled copy. A renamed profile was refused.
- **Cause.** An original and its copy tied for such input. Only a copy with a part of the original's sets followed it. A scheduled copy was restored with all its inherited keys. Profiles were merged by name alone.
- **Fix.** The enclosing profile applies, and all that can describe the stream must confirm its reading. A copy follows the profile that would otherwise apply to its streams. A scheduled copy keeps only its scheduled keys.
  A new name takes over the omitted profile with the same addresses and domains. At first the domains could be omitted, so a profile for a whole router inherited those of one line card (VE3).
- **Cost.** None.
- **Test.** `faults/remedies/test_profile_copies.py`, `test_general_profile_beside_domain.py`.
