# Stalls, and numbers after a restore

## A hung disk among three nodes
A publication needed a copy on three nodes while three were up. A node whose disk hangs still answers heartbeats, so it
blocked every report, although a dead node did not.

| option | verdict |
|---|---|
| Mark the node as down | It would also lose its partitions and its reads, which work. One slow `fsync` would move 1/3 of the flows |
| Always commit two copies | Gives up the third copy in the normal case, where it costs nothing |
| Wait 0.5 s for the third copy, and 10 s for a second zone (kept) | The background repair adds the rest. The 10 s exceed the detection of a zone that is cut off |

The timeout of one copy now grows with the time already spent. A constant 5 s never let a copy finish if all disks were slow.

A query read the local file without a timeout. Hedging at the client would repeat every long statement, and does nothing for
HTTP. So the node forwards the query to a peer once one of its own reads has waited for a second. A forwarded query is not
forwarded again.

## A full disk while the watermarks stand still
Only a step can end a span, a step needs new event time, and a checkpoint needs an ended span. Changing the last step's boundary
would break "a step never changes". The coordinator now restarts the track instead: a replay always ends with a commit. That costs
the work since the last checkpoint, once, on a cluster that is idle.

## Moved voters
Raft has the voters' addresses in its log, and only a leader can change them. A voter without a leader now asks the seeds who
they are, and sends a voter's messages to the address at which its id answered. The first version elected a leader that could not
register its own new address: a node may move only once it is down, and the detector never marks the leader.

## Numbers after a restore
| option | verdict |
|---|---|
| Add a fixed gap, or count restores | Restoring the same backup twice gives the same numbers twice |
| Random numbers | A higher version must be a later one |
| Ask the operator for the last number | Nobody knows the last version of each hour |
| Continue from the Unix time in seconds (kept) | Fits a 32-bit version until 2106. Needs a right clock, and under one number a second between two restores |

Publication files keep their dense sequence, and the state maps it to numbers, so no stored format changed. An hour that closes
without records has no file, so its number is derived from the same list.
