# T5: two unrelated nodes that were down stopped a tap

- **Found by.** A model's stress test, in 26 of 96 runs with one page.
- **Cause.** A ledger blob went to the node that took the request, and to one that its digest selected. The tap waited for it without end.
- **Fix.** The tap names its stream's nodes, and the blob goes to the first two. For older pages, or after a move, a file is compared with the retained log alone
  if the page's nodes are down, and such a page is left out of merges instead of being replaced as lost.
- **Not used.** A fallback for every read. The log lacks a file's identity and options, so files with running totals, repeated starts or `--time-zone`, and possible
  archives, still wait. So does the decoder state, without which records would be marked for good. It is rewritten in each round, and so is on the tap's current nodes.
- **Test.** `faults/storage/test_ledger_beside_lost_nodes.py`.
- **A second cause,** which that test found once the tap continued: the report waited for the open hour's sums, whose two nodes were down. The leader now repeats
  the work since the last checkpoint after 5 s. A first version also did that from earlier checkpoints. Those are spread over all nodes too, so it could have dropped
  one after the other, and replayed the whole log for two nodes that only reboot.
- **A regression of that fix.** With the ledger on exactly the nodes of the batches, their loss always blocked a tap that could save elsewhere, where it had done so only by chance.
  `test_repeated_file_beside_outage.py` showed it. From five members on, a ledger blob therefore gets a third copy, if a node accepts it within a second.
