# Where the time goes at 6M flows/s

## Questions that need separate machines

1. Do 48 cores at three sites carry 6M flows/s of live IPFIX, and which phases and machines decide the save latency and the report delay?
   One machine has neither the memory nor the cores for that load and its exporters.
2. How long do saves and the report take if the leader's site is killed at the close?
3. How long does the report take at 1.5M flows/s on 24 machines if an owner or the leader is killed at the close?
4. What breaks first under more load, a backlog or adverse traffic?

## Method

```sh
python3 scripts/measure_cluster.py --site site prepare --nodes gw1@east,...,gw24@north --product-cores 2 \
    --engine memory_budget_bytes=6442450944 --fine-samples 812..825 --profile 480..510 -- --input ipfix --preset carrier \
    --exporter-style router --hot-key-share 0.1 --late-one-in 1000 --taps 100 --rate 6000000 \
    --start 2027-01-04T00:49:00Z --duration 15m --seed 5101
```

There are 24 virtual machines of 4 cores, at three sites with a round trip of 40 ms. A node and its four or five taps are pinned to two cores, so the
product has 48. The exporters and the probes have the other two. All traffic passes a tunnel, which may use any core. Packets have up to 60,000 bytes, and the
hosts use BBR. A fixed computation took up to 15% longer than on the median machine, and two machines lost 9% of their time to the hypervisor. Each figure is one run.
Every report was exact, without a mark.

**Wrong guess:** one core for the exporters of 250,000 flows/s. They need 0.8 on average, fell behind on the busiest machines, and the taps took
that for lateness and delayed their watermarks by up to 300 s. That run was discarded.

## The main job at `bae7f4a3`

### Time against the limit

The input arrives in real time, so the job has three times.

| | measured | limit | ratio | how the limit is counted |
|---|---|---|---|---|
| CPU per flow, seconds 200 to 780 | 1,990 ns, or 12.0 of 48 cores | 440 ns | 4.5 | The sum of receiving (135), decoding and packing (83), cipher, checksums and TCP (65), disk (15), join (110), wake-ups and Raft (30), from prototypes of each on one idle guest |
| Save, p50; p99 | 52; 95 ms | 45; 48 ms | 1.2; 2.0 | The round trip, one sync, and a typical or large batch at the tunnel's 130 MB/s |
| Last watermark to report | 3.9 s; 4.1 s as a client saw it | 0.8 s | 4.9 | 8.5 dependent round trips, and two copies of 30 MB from one machine |

Beside the product's 12.0 cores, the tunnels took 3.4 and the exporters 19.1.

### Phases

Seconds until half of the machines, 90% and the last had finished. A step is one slice of 30 s, with 180M flows.

| phase | from | half | 90% | last | the last one, and why |
|---|---|---|---|---|---|
| **An ordinary step** | its plan | | | | |
| fetch | | 1.6 | 1.6 | 1.7 | paced over 1.6 s by design |
| join | | 3.2 | 4.4 | 4.9 | in seven of ten steps, one of the two machines with the busiest taps (1.4 times the mean), which also lost 2 and 9% to the hypervisor |
| commit | | 3.7 | 4.8 | 5.4 | the same |
| sum | | | | 6.4 | the leader, after the last commit |
| **A checkpoint** of 880 MB per owner | its plan | 57 | 61 | 62 | pauses between its parts, by design |
| **The close** | the watermark's due time | | | | |
| save the closing watermark (100 taps) | | 0.38 | 1.02 | 1.07 | a live tap advances its watermark once a second |
| | the last watermark | | | | |
| plan | | | | 0.21 | the nodes' reports, their indexes and a Raft entry |
| fetch | | 0.27 | 0.28 | 0.30 | one round trip; the rest was prefetched |
| complete the preview | | 0.51 | 0.64 | 0.81 | a machine with 1.3 times the mean load from taps |
| commit 4.4 MB | | 0.94 | 1.22 | **1.94** | a machine that lost 21% of those seconds to the hypervisor, and retransmitted 23 segments |
| sum 24 commits | | | | 2.37 | waiting for that commit, then three levels across sites |
| build the version | | | | 3.02 | one thread of the leader, after a Raft round for the proofs |
| copy 30 MB twice, and publish | | | | **3.89** | the leader's tunnel |

The ordinary step's figures are medians of ten steps. Only 1.2 of the close's 3.9 s are work of all machines. The tail from 90% to the last commit is 0.7 s,
and for 1.9 s all wait for the leader.

### Single requests

| milliseconds | typical | p99 | mean of the slowest 1% of saves |
|---|---|---|---|
| save of a batch | 52.0 | 95.2 | 122.6 |
| of which in the tap's queue | 0.1 | 0.2 | 12.0 |
| transfer and round trip | 50.0 | 90.8 | 101.8 |
| in the node's queue | 0.3 | 5.2 | 3.7 |
| write and sync | 1.1 | 8.7 | 5.2 |
| from a datagram's arrival to its save | 309 | 375 | |

A tenth of the saves took about two round trips. BBR had measured a connection's rate as one batch per round trip, and paced the next batch at that rate.

### What the machines did

Shares of the product's 48 cores, from each thread's running time. Idle time includes that of the tunnel on those cores.

| period | computing | receiving datagrams | sending and requests | disk access | idle | waiting for |
|---|---|---|---|---|---|---|
| seconds 200 to 780 | 14.4% | 3.1% | 5.1% | 2.3% | 75.1% | input |
| the hour's last ordinary step, until 90% had committed | 38.0% | 3.1% | 10.2% | 5.7% | 43.0% | the pacing of the fetch, then slower owners |
| the close, until 90% had committed | 22.5% | 3.4% | 4.6% | 2.0% | 67.5% | round trips |
| the close, from then on | 10.7% | 3.3% | 3.9% | 2.0% | 80.0% | one commit, then the leader |

A disk was busy for 10% of the time, and wrote 246 bytes per flow, most of them for the spool. A machine sent 17 MB/s. Between sites that was 52 bytes
per flow, and 40 in a minute without a checkpoint.

| ns per flow | thread | largest functions |
|---|---|---|
| 508 | tap: `source` | packing groups 84, staging 67, link selection 49, conversion 33 |
| 250 | tap: `receiver` | the kernel's copy and locks |
| 104; 41 | tap: sender; spool | |
| 342; 274 | node: `compute`; `serial-compute` | unpacking frames 95, chaining entries 44, joining bands 39 |
| 175; 78 | node: `main`; its disk reads | TLS, TCP and wake-ups |
| 104; 63 | node: `save`; its disk writes | |
| 26; 24 | node: Raft; digests and sums | |

## Limits at `bae7f4a3`

All reports were exact, but for the labels of the last row. *Generated* input has the carrier preset, with 2.9 records per flow, and its generator runs in the taps.

| run | result | what limits it |
|---|---|---|
| The main job, and the leader's site killed at the close | report after **68.7 s**; worst save 533 ms | [failure-at-the-close](../design/failure-at-the-close.md) |
| 1.5M flows/s on 24 machines of 2 cores; an owner killed at the close | **5.3 s** | the same |
| the same; the leader killed | **6.6 s** | the same |
| 15M generated flows/s on 48 machines of 2 cores, 500 s | **does not keep up**: 12.0M flows/s, saves up to 38 s late, report after 40 s | The median owner joins a slice in 14 to 22 s and the slowest in 30 to 52. Each exceeded its memory budget of 6 GiB during a checkpoint |
| A flood of 15M generated flows/s, 95% one-way, on 24 of 2 cores, 200 s | keeps up; save p99 1.7 s, report after 22 s | One owner exceeded its budget, and took 20 s for a join whose median was 2.8 |
| A backlog of 8 minutes at 6M generated flows/s, on 24 of 2 cores | 357 s, or 8.1M flows/s | All cores are busy for 170 s. Then all wait for two machines with busy taps, which also join 3 to 4 times slower than the median |
| 6M generated flows/s at three sites, on 24 of 4 cores: no name repeats, 90% split, 64 hot keys, 5,000 rules, 1 record in 10,000 up to 5 minutes late | **does not keep up**: 4.7M flows/s, report after 113 s | Corrections of 84 and 154 s hold the log, at 64 bytes per flow, until the disks are full. The floor then passed the last late records. Totals were exact, 1 flow in 45,000 had another label, and the reports said so |

In each of them **the slowest owner takes 1.5 to 7 times as long as the median**, because every owner gets an equal share of the partitions, whatever its
taps and its processor leave it. With hot keys, their owners also spent 7 to 24 s of the first two steps on measuring heads.

## The main job at `e78c300b`

The same command, with seed 5121. **This is the `quick` profile**, which is about 10% slower than the release build above: a release build did not finish in time.
One machine lost 12% of its time to the hypervisor, and a probe's timer was 78 ms late at p99. The report was exact, without a mark.

| | `bae7f4a3` | `e78c300b` | limit | ratio | target |
|---|---|---|---|---|---|
| CPU per flow, seconds 200 to 780 | 1,990 ns | 1,600 ns, or 9.6 of 48 cores | 440 ns | 3.6 | |
| Save, p50; p99, whole run | 52; 96 ms | 57; **129** ms | 45; 48 ms | 1.3; 2.7 | p99 90 ms |
| Last watermark to report | 4.1 s | **2.6 s** | 0.8 s | 3.3 | 2 s |
| Bytes per flow between sites; without a checkpoint | 52; 40 | 49; 34 | | | 50 |
| Bytes written per flow | 246 | 91 | | | |
| Largest node | 3,374 MiB | 3,241 MiB | | | |

The tunnels took another 3.1 cores, and the exporters 19.5. The limit of a save was counted for batches of 250 ms, and they now cover 750 ms between sites.

| phase | from | half | 90% | last | the last one, and why |
|---|---|---|---|---|---|
| **An ordinary step**, median of 19 | its plan | | | | |
| fetch | | 1.6 | 1.7 | 1.7 | paced by design |
| join | | 2.9 | 3.6 | 4.1 | in eight steps, a machine that computed 10% slower and whose node took 1.4 times the median CPU. The rest of that factor was not isolated |
| commit | | 3.5 | 4.3 | 4.6 | mostly the same |
| sum | | | | 5.7 | the leader, after the last commit |
| **A checkpoint**, while the hour's end is near | its start | 26 | | 31 | one owner's duration; 47 and 52 s with pauses |
| **The close** | the watermark's due time | | | | |
| save the closing watermark (100 taps) | | 0.71 | 0.83 | 1.03 | a live tap advances its watermark once a second |
| | the last watermark | | | | |
| plan | | | | 0.15 | a Raft entry |
| fetch | | 0.22 | 0.24 | 0.28 | one round trip |
| complete the preview | | 0.30 | 0.36 | 0.47 | |
| commit the difference | | 0.44 | 0.53 | 0.58 | two round trips; the totals were stored before |
| add it to the early sum, and store that | | | | 1.06 | the leader: 5 ms to add, 0.35 s to store and 0.16 s to commit |
| build the version, and copy 31 MB twice | | | | **2.62** | the leader's thread (0.8 s) and tunnel (1.2 s), partly beside the row above |

The tail from 90% to the last commit fell from 0.7 to 0.05 s. For 2.0 of the 2.6 s, all still wait for the leader.

| milliseconds, seconds 200 to 780 | typical | p99 | mean of the slowest 1% of saves |
|---|---|---|---|
| save of a batch | 56.6 | 121.6 | 214.5 |
| of which in the tap's queue | 0.1 | 57.3 | 76.4 |
| transfer and round trip | 53.6 | 95.1 | 132.9 |
| in the node's queue | 0.4 | 5.5 | 2.0 |
| write and sync | 1.4 | 8.8 | 3.1 |
| from a datagram's arrival to its save, whole run | 873 | 962 | |

**Saves became slower with the last changes.** A build with batches of 250 ms and all changes of [failure-at-the-close](../design/failure-at-the-close.md) had a p99 of 73 ms,
and a report after 1.6 s, in a run of 8 minutes. The larger batches and the hosts' late timers are both possible causes, and no run separated them.

| period | computing | receiving datagrams | sending and requests | disk access | idle | waiting for |
|---|---|---|---|---|---|---|
| seconds 200 to 780 | 11.7% | 2.9% | 4.4% | 1.0% | 80.0% | input |
| the close, until the last commit | 15.6% | 2.9% | 3.9% | 0.9% | 76.7% | round trips |
| the close, from then on | 8.0% | 3.0% | 2.9% | 1.1% | 85.1% | the leader |

| ns per flow | thread |
|---|---|
| 386; 231; 74; 6 | tap: `source`; `receiver`; sender; spool |
| 324; 202 | node: `compute`; `serial-compute` |
| 187; 45 | node: `main`; its disk reads |
| 75; 26 | node: `save`; its disk writes |
| 18; 28 | node: Raft; digests and sums |

## Limits at `e78c300b`

All reports were exact, without a mark. The flood, the backlog and the adverse mix were not repeated.

| run | result | target | what limits it |
|---|---|---|---|
| 1.5M flows/s on 24 machines; an owner killed at the close | 3.1 s | 3.5 s | loading the gained checkpoint, up to 2.0 s |
| the same; the leader killed | 3.9 s; worst save 587 ms | 5 s | the same, after the election |
| 15M flows/s of live IPFIX on 48 machines, pinned to 96 cores, 10 minutes, one site | keeps up on 25 cores; report after 3.6 s; save p99 126 ms | keeps up | Some taps delayed their watermarks further, so the report came 219 s after the hour's end. This input is lighter than the generated one above |
| The main job, and the leader's site killed | **not at the close**, see below; worst save **1,038 ms** | 10 s; 500 ms | |
| 120 nodes and 120 taps on one core | report after **43.6 s**, and 106.7 s for `bae7f4a3` on that machine; no change of leader, no node down | 15 s | The core was still saturated by opening connections when the input began |
| 240 nodes with 45 days of checkpoints | control state 38 kB; `status` 0.45 s; 5,022 MiB in total | 2 MiB; 1 s | |

One tap delayed its watermark by another 90 s, so the site was killed 90 s before the close. The survivors had committed all partitions after 38 s, and the report followed
the last watermark by 7.1 s. All 16 then warned that their flows exceeded the budget of 6 GiB and needed several passes, though the largest held 4,750 MiB.
The last run with the kill at the close is that of 8 minutes, with **36.2 s**.

## What stands in the way

1. **The leader builds and copies a whole version.** That is 31 MB for 11 minutes of an hour, so a whole hour will take longer than these runs show.
2. **A lost site's partitions are loaded and replayed.** 10 s needs a second owner for each partition, or much smaller and more recent checkpoints.
3. **Equal shares of partitions** make every step wait for the busiest machine.
4. **CPU is spread evenly.** The largest entry of the profile has 6%, and no other has 3%.
