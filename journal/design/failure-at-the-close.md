# The close with 100 links, and a failure during it

The runs are those of [where-the-time-goes](../measurements/where-the-time-goes.md), which also has the results of all changes together. Each figure is one run on
virtual machines. Earlier runs on one machine had 240,000 flows/s, and hid all of this.

## A failure discarded the survivors' work

With an owner killed at the close of 1.5M flows/s, the report took 5.3 s, and with the leader 6.6 s. The logs showed two different causes.

- **The failure was known before the commit.** The gained partitions were loaded at the time of the survivor's own, so the two shards were merged. Its preview and 170 MB of
  prefetched input were for other partitions, and it fetched and joined the whole slice again: 1.8 and 0.5 s, after 1.4 s of loading.
- **The failure was known after it.** The survivor first joined its own slice, which the report does not need. That took up to 2.8 s.

An owner with a preview now commits its own partitions alone, keeps their join pending, and takes the gained ones first. With that and the next change, the owner's
death cost 1.7 s from the plan to the publication instead of 5.2, in a run of 7 minutes instead of 15.

## Commits of 4 MB

Each owner has a cell for nearly every link, direction and class. At three sites, storing the closing commit took 0.4 s, and 1.4 s on the slowest machine. Summing
all took 0.4 s more.

| option | result |
|---|---|
| End the span before the last slice | Not built. One slice of 7.5M flows already touches nearly every cell |
| Smaller cells | Not built. A cell has about 7 bytes |
| **Store the preview's totals at once, and commit them with the difference** | Chosen. Totals are signed sums, so no format changes. Owners announce the blobs, and the leader sums them if it has those of all owners |

The leader uses its early sum only if each of its blobs is in the commits. After a failure or an election it sums everything, as before.

## The loss of a site

At 6M flows/s the report took **68.7 s**. The election took 2.1 s, and the survivors had committed after 3.7. Then each took over half as many partitions again:

| phase | seconds, median; slowest | cause |
|---|---|---|
| its own join | 2.4; 7.3 | see above |
| loading 440 MB of checkpoint, beside the first fetch | 12.7; 16.8 | the cores were busy with the fetch |
| four steps | 8 to 17 for each fetch, 2 for each join | the last checkpoint was 90 s before the hour's end, because one took 60 s |
| sum, build and copy | 8.6 | a correction, repair and the next step had resumed after 8 s |

Both cores were busy throughout. The holders' disk threads ran about 2.3 times as long per step as one pass needs. A replay's chunks were kept in 64 MiB, the
owners were seconds apart, and so each chunk was read and divided several times. A fifth of the CPU time went into decoding the hot keys' partitions for that.

- **A takeover is reserved like a live step.** Once every survivor has committed its own partitions, a holder keeps a repeated chunk until all pending partitions have it.
  A first version did so for any span that closes an hour. That would have stalled an owner that repeats steps alone, such as one with too little memory, for the
  reservation's timeout.
- **Owners skip a holder that is down.** They had tried it first, and then asked the leader about each of its streams in turn.
- **Checkpoints in the hour's last four minutes have no pauses.** The planner starts the last one by the duration of the one before, so it moves closer to the hour's end.

With these changes the report took **36.2 s** against a target of 10, in a run of 8 minutes. Loading took 12.9 s on the median owner and 16.4 on the slowest, and two
fetches took 11 to 13 s each. The cores were now half idle, so the links and the reservation's lockstep are the likely limit. The worst save took 703 ms, the largest
node had 4,239 of its 6,144 MiB, and every record had two copies again within 419 s.

Not built: a second owner that keeps each partition's flows. It would double the join and the memory, to save the load of a checkpoint.

## BBR

A tenth of the saves between sites took two round trips. `ss` showed BBR's estimate at one batch per round trip, 190 Mbit/s, since a tap never sends more. Once BBR
leaves its startup phase, it spreads a batch over that time. Connections for saves now use Reno where the host's default is BBR. Other algorithms do not pace, and stay.
With batches of 250 ms, the p99 fell from 96 to 73 ms.
