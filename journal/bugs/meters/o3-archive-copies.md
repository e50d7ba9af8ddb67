# O3: `status` did not count the copies of reports

Found by the model tester of operations.

- **Symptom.** Replacing three disks in turn, each after a clean `status`, destroyed 8,005 of 8,761 publications.
- **Cause.** Only batches and blobs were counted.
- **Fix.** `status`, the `missing_copies` alarm and zone survival share one count of the active nodes that have every report and document.
- **Cost.** A directory listing on up to eight nodes for each `status` and each scrape of the leader. `/readyz` is unchanged: a node that
  is still copying answers correctly.
- **Test.** `test_rolling_disk_replacement_keeps_published_reports`.
