# Hedged reads

**Problem.** A holder whose disk hangs still answers heartbeats. Owners and the coordinator therefore waited for the
30 s timeout of their call before they asked the other copy. Blob reads were already hedged after 0.5 s.

**Options.** Only the last was built; the others were rejected by reasoning.

- *Hedge after a fixed delay.* In a backlog a fast owner is meant to wait for cache space. Its hedge would either
  reserve a chunk at the second holder for owners that never come, or bypass the cache and hash each chunk again.
- *The holder fails a slow read.* With one copy left, or two slow disks, no read would ever finish.
- *Ask the holder why.* While a call is unanswered, the caller asks once a second for the age of the holder's oldest
  unfinished log read. From 1.5 s on it also calls the next candidate, takes the first answer, and asks the stalled
  node last for 30 s. The hedge reserves nothing. A call that is answered within a second costs no probe.

**Result.** `reads_from_a_hung_disk_are_hedged` blocks every read of one node's log. The whole test, with two starts of
the cluster, takes 6.5 s in a debug build. A FIFO in place of a segment did not block, because the log opens files for
reading and writing; a file lease does.
