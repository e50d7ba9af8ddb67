# A restored cluster has another identity

## Problem
A backup has the cluster id, the voters' addresses and the members' addresses of its original, and a rehearsal uses the same authority. So the restored node redirected
its callers to the original's leader, and all nodes of the rehearsal joined production (RC1).

## Options
| option | outcome |
|---|---|
| a new `cluster_id`, written by `restore` | It names the store's prefixes and the storage directory's marker. The restored node would also ignore a surviving voter at its seeds, whose state is newer than the backup |
| fix the redirection alone | The restored leader would still announce itself to the original's members, and its clients would fail over to them |
| **no address of the original, and a restore id** | Kept |

1. Until it is a member, a restored node calls and names only its `seeds`. One filter around the control service's network does that, so no caller can forget it.
2. `SeparateFromOriginal` clears the members' addresses, and sets a random restore id.
3. Each node stores that id, and checks the first snapshot of any leader against it before it registers. The check is on the node's side, so it also holds against an original of 0.5.0.

A node of the original can still join a restored cluster at its own seeds, under the earlier conditions: its control state is not newer, and the backup's voters are replaced or removed.
Refusing it would discard the only copies of batches after a real disaster. The same holds for a member in the backup that has joined an earlier restore of it; the first version refused those, which a test of repeated restores showed. No other node of a restored cluster joins the original or another restore.

## Which backup
A rehearsal beside a stopped original leaves the same objects as a real restore. So `restore` needs `--backup` whenever the store has two generations with backups. It proposes the newer one
only if the older has written nothing since the newer began, by the store's clock.
