# N795: one release of lost data was not enough

- **Found by.** `spool_that_is_kept_after_a_restore_repeats_no_record_without_a_mark`, in one of three runs of the CI.
- **Cause.** A release names the lost blobs, and every manifest that lists one. Right after a restore, the leader moves the parts of the old checkpoints into
  manifests, without reading the parts. A manifest that was committed between the description of the loss and the release was not named. Its checkpoint then seemed
  intact, and became the floor. The next replay waited for its lost part. The same followed if the describing node had not yet indexed a manifest.
- **Fix.** The loss has the number of manifests that the state had accepted, or none if one of them is neither indexed nor lost. The state rejects a release with
  another number, and the command then finds the loss again. An automatic recomputation needs no such check: the next round of repair finds what it has missed.
- **Not used.** A second release by the command: the first has by then chosen the floor and the notes from a wrong list. A writer that skips checkpoints with
  unavailable parts: it has the same race with the loss itself.
- **Reproduced** with two delays in a temporary build: 5 s before the first manifest's commit, and 8 s before the release's. With the check bypassed, the test failed
  as in the CI, with the same checkpoint and blob. With the check it passed.
- **Test.** `release_is_rejected_unless_it_accounts_for_every_manifest`.
