# N153: a tap that had saved at the site without the leader could not be moved

- **Found by.** The model tester of the storage fixes.
- **Symptom.** Its successor could not seal the stream, and reports waited for the link. A regression of an attempt at R10, in no
  release.
- **Cause.** Both eligible nodes were at the other site.
- **Fix.** That attempt is undone.
- **Cost.** R10 stays open.
- **Test.** `test_tap_moves_to_leader_site_without_link`.
