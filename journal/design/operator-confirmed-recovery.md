# Recovery asks the operator

## The problem

0.4.0 had six open bugs of one kind: after a disaster, two histories leave equal disks and need opposite results. Each had a proof that no
rule can tell them apart, and each proof assumed that nobody can be asked. But every one of these disasters ends with a command
that a person types.

| bug | the two histories | what the operator knows |
|---|---|---|
| N573 | a voter fell behind, or was replaced and a stopped node has newer reports | which machines still exist |
| N650, N691, N772 | a clock is right, or hours off | the time |
| K4 | late records followed the backup, or none did | which files were sent since |
| K18 | a new site, or reinstalled founders | whether the site had a cluster |

The rule is the same for all: **refuse or mark until the operator has stated the missing fact, and print the command that states it.**

## The time of a recovery

That time ends the marks of the loss, bounds the hours whose version 1 may have been used, and seeds the new numbers.

| option | outcome |
|---|---|
| the clock of one node, corrected forward by the cluster's median (0.4.0) | five bugs in a row: N691, N720, N723, N727, N772. The correction ended with the process, and could not move back without erasing real marks |
| the clock of the `restore` command, without an option | would pass the old tests, which shift only the node's clock. In reality both run on one host |
| `--lost-at`, the time of the disaster | was the plan, and is unsafe in three ways. A clock can refute it in only one direction, so a local time typed as UTC leaves hours unmarked. A command repeated from the shell's history gives two restores the same numbers. And the loss does not end with the disaster: taps keep saving to surviving nodes, in streams that a minority's log does not know, until the quorum is forced |
| **`--current-time`, which must agree with the clock within one interval** | two independent sources, checked in both directions. The later one is used |

`restore` runs before the node does. The first design let the node use the stored time whatever its own clock said. But a clock that is 8 hours ahead
and a node that starts 8 hours later are the same input. In the second case, such as a spare host that was prepared in advance, the former cluster may have run
meanwhile. So the node makes the same comparison, and otherwise waits for `nodes force-quorum`, which a backup that was unpacked by hand already needed.
No stored format changed, except that the restore marker now holds the time. `CorrectRecoveryTime` is no longer proposed, and is still applied from logs of 0.4.0.

With at least half of the voters, the time only skips numbers in case a disk is an old copy. The command's own clock is then the second
source, and 0.4.0's command line still works.

**The seal after a loss (N727)** has no operator's command. Its marks must reach the present, since a tap can save to surviving nodes until they are wiped,
so dropping them after a restore was rejected. 0.4.0 let the sealing host decide between two nodes' clocks, but that host can be one of the two. The seal now waits,
with a message, until a majority of the answering nodes agrees. This costs time only if a loss, a missing third node and a wrong clock coincide.

The refusal prints a placeholder for the time, and a refused time gets only its distance from the clock. Up to 0.5.0 both printed the host's own time (J17).
**Remains.** `date` on the same host fills the placeholder with the same wrong value.

## Which nodes exist (N573)

`force-quorum` with fewer than half of the voters asks every answering node for its members and seeds, repeats that for the nodes so found,
and needs each silent one in `--destroyed`. Once the stopped node runs, the existing check finds that the log is a former voter's.

A wrong guess: the check of N725 read the members from the applied state. A restarted voter applies nothing beyond its snapshot until it has a leader,
so in a young cluster that list was empty, and only the seeds were asked. The members now come from a replay of the whole stored log.

With half of the voters no list is needed. Replacing a voter takes a majority of the old ones, so one of those that answer has that entry.

**Remains.** A node that joined after the former voter stopped, and is in no seeds and not in the client's `nodes`, is unknown while it is stopped. One that runs is found by its polls (J3).

## Late records before the backup (K4)

| option | outcome |
|---|---|
| a note (0.4.0) | blocks no bill |
| marks in new versions of all earlier hours | rewrites years of reports, and only a withdrawal and a resend of everything could lift them |
| **`restored_periods` in the link settings** | one small document. Queries make those intervals partial, `links confirm-restore` removes them, and `--links-version` reproduces both answers |

Bills did not need a new format: a bill names its version of the link settings. The raise to cluster version 5 adds the periods of earlier restores.

## A second cluster (K18)

The plan was a single-use file from `provision`. In a host's directory it is not single-use: a reinstallation copies that directory again, which is exactly
the faulty history. Outside it, the operator must copy an empty file, and `touch` does the same. So the operator creates `create-cluster` in one data directory,
`provision` and the waiting node print that command, and the node deletes the file. Clusters that exist need nothing.

## Labels after an unjoined record (K22)

A flow has no maximum length, so no later hour is beyond doubt. A note in each later version would give every hour a new version. A note that is added to a version
when it is read would be a silent edit. So ranges that show labels get the note when they are queried, from the catalog's index of the versions' own notes. That needs no state,
and covers old data. The publication with the first such note counts for `as_of`, so the statement stays reproducible. Bills do not depend on labels, and have no note.

## Where asking does not help

- **K32, N155.** The operator can say that a disk is not an old copy. A command for that was designed and dropped: the operator cannot know whether the Raft log's tail
  is damaged, and `force-quorum` with half of the voters already has the same effect, and skips the numbers in case the statement is wrong. The manual forbade the return of the
  missing voter without need. `test_half_of_voters_continue_without_loss_and_third_returns` covers that.
- **K67, N162.** The missing fact is what a destroyed batch held. No person knows that either. A withdrawal and a resend lift the mark.
