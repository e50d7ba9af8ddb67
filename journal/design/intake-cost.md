# Receiving, polling and saving: the cost around the decoder

## Problem

After [deferred-spool.md](deferred-spool.md), a router's flow took 1,278 ns in the third minute. Of these, 473 were decoding and encoding, and 235 scatter and join.
The other 570 were in threads that compute almost nothing.

## Method

Carrier preset, router style, a tenth of the records on hot keys, 2 taps and 2 nodes at 62,500 flows/s each. `quick` builds received one export at the same time,
on four cores of a Zen 5 guest with a load average of 45 to 110. So only the figures of one run compare, and equal builds differed by up to 20% in the `source`
thread and by 1% in the receiver. Each comparison ran once. Every report was exact. Figures are ns per flow, from `/proc/PID/task/*/schedstat`.

## Where the time goes

| third minute, seed 507 | 0.4.0, release build | now | of which | least possible |
|---|---|---|---|---|
| receiver | 239 | 265 | 180 in `recvfrom`, 13 for the checksum, 20 for wake-ups | 165 to 230: a bare loop into one hot buffer, on this machine under such load |
| spool writer | 53 | 6 | | 0 |
| tap's sender and polls | 88 | 51 | 12 for AES-GCM, 6 for copies, 18 for TCP | 30 |
| node: receive, decrypt, verify | 89 | 54 | 10 for AES-GCM, 7 for copies, 12 for TCP, 4 for the checksum | 26 |
| node: write and sync | 58 | 26 | two requests to the virtual disk for each batch | 13 |
| node: read back | 33 | 27 | one request and one wake-up for each block | 10 |
| **sum** | **560** | **429** | | **about 280** |

A whole run of 150 s cost 250 to 350 more than its third minute: about 200 for closing the hour, and 80 for the large snapshots and the written spool
of the first 110 s. The decoder's snapshots have since been bounded.

## Each change

| change | gain alone |
|---|---|
| A **guard process** holds a busy UDP socket, so that the pause between drains is 45 ms instead of 20 at this rate | receiver 307 to 265 (seed 507); 308 to 270 with a pause of 35 ms (seed 505) |
| Periodic work ends its wait with a save. Declarations are fetched only when the version of the link settings changes | tap's sender 77 to 67, Raft 54 to 46, node's main thread 56 to 55 (seed 505) |
| The check of the memory budget sleeps for up to 5 s while there is room | 2.6 to 0.5 |
| Deferred input is limited to 32 MiB instead of five segments | not timed. Five batches of 250 ms held less than the input between two snapshots of 1 MB |
| Batches between zones keep 750 ms if `tcp_slow_start_after_idle` is 0 | not timed between zones. On one machine, 250 ms cost about 110 more. A save then transfers 1.1 MB instead of 0.4 |

### The guard

A drain costs about 75 µs whatever its size: a timer, cold caches, and an interprocessor interrupt that returns the buffers to the core that allocated them.
In a bare loop, a datagram took about 2,050 ns with a drain every 20 ms, 1,600 with 100 ms, and 1,460 with 250 ms. The pause was 20 ms only because a crash closes the socket,
and loses its queue.

The guard is a child process with the socket, the staging file and one end of a socket pair. When the kernel closes the other end, the guard appends the queued
datagrams to the staging file as further slots. Recovery is unchanged, and the next tap waits for the guard's lock before it binds the port.

- A crash now loses only the datagrams that the receiver had read and not committed. If the guard is killed too, it loses up to 80 ms.
- **The cost is tolerance for bursts.** A pause fills up to an eighth of the buffer. With `rmem_max` at 4 MiB and 62,500 flows/s, a first burst after a quiet minute
  can have 8 times the usual rate instead of 24 times. So a socket below 2,000 datagrams a second keeps 20 ms, and gets no guard.
- The deadline for writing deferred input is 60 ms earlier, so a power loss still loses at most 1 s.

| alternative | why not |
|---|---|
| `fork` without `exec` | The tap would fault on every page again, and the child would keep the old ones |
| `clone` with a shared address space | The OOM killer ends all processes that share it |
| A wake-up at a fill level | UDP ignores `SO_RCVLOWAT` |

## What gained nothing

| attempt | result |
|---|---|
| `recvmmsg` into a hot buffer, with the checksum from there ([patch](../experiments/intake-cost/recvmmsg.patch)) | 302 to 308. At 155,000 datagrams a second, 183 to 213. It saves system calls, and parses a header for each datagram instead |
| Streaming stores into the slot; no prefetch; a smaller ring | Within the noise of 10% in a bare loop |
| The receiver on the sender's core | 2,034 and 2,157 ns per datagram against 2,053 and 2,151. An unconnected socket does not report `SO_INCOMING_CPU` either |
| Huge pages for the heap; for all memory; for the code too | Whole run 1,641 to 1,726; 1,798; 1,842, with 11 to 21% more memory in the nodes. User time fell by 30 to 55 |
| XXH3 instead of CRC-32 for frames | 80 instead of 135 ns for a datagram, so 6 per flow, for a new frame format. Not built |

**Wrong guess:** that huge pages would remove the 90 ns of page faults. This guest returns each free block of 2 MiB to its host within a second. A huge page
then costs 2.8 to 4.2 ns a byte, against 0.05 if it is reused at once, and 0.75 for small pages. On a physical machine they would gain about 4%.

## What stands in the way

- **The kernel's receive path is 40 to 50% of this part, and about a fifth of the whole job.** Its profile is cache misses on buffers that another core has written: the copy, the
  check of hardened user copies, and the queue's links. Only fewer and larger datagrams (`UDP_GRO` on a real interface, or a larger export MTU) or a privileged
  packet ring would change that.
- The rest is within about twice its floor, in parts of 10 to 30 ns. The next steps are one submission for all reads of a chunk (an estimated 12), a TLS record layer
  that decrypts in place (15), and snapshots in the staging file instead of in new files (15).

## Other targets

**4M flows/s on one tap were not reached.** A recorded export of 20M flows was sent with `sendmmsg`, and the sender, the tap and two nodes shared the four cores. The sender
reached 1.3M to 1.6M flows/s, and both builds lost datagrams while their receiver waited for a core: 9% for 0.4.0 and 3% now. The receiver took 172 ns per flow, which allows 5.8M.
The `source` thread took 616 in 0.4.0 and 512 now, and the target needs 250. So that thread is the limit, and block encoding must move to a second one.

**`replay` of 1,000 files** with 200,000 flows in all took 177 CPU-seconds with a process for each tap, 143 in one process with 8 taps at a time, and 106 with 64. The replay's process then peaks
below 350 MB. Most of the rest is quadratic: each Raft commit and each read of the state copies the entries of all taps, and a tap reads the state several times.

The following figures are of `quick` builds from before the vector staging of records, against the release build of 0.4.0. A `quick` build is about 9% slower.

| target | 0.4.0 | now | result |
|---|---|---|---|
| 70 bytes written per flow, in the 13th minute of a router | 245 in the third minute | 69.6: the log 49.6, the tap 20 | **Missed.** That run had a [rate limit on the sampled halves](half-tracking.md), which was undone. Tests shared the cores, which probably made some saves late. The guest writes dirty pages after 600 s, and the usual 30 s would add an estimated 14 for the staging file |
| 0.6 GiB for tap and node, in the same run of one tap and two nodes | | the tap 169 MiB, each node up to 384 for half of the flows | Missed. The tap took 195 in 0.4.0, and 253 before its snapshots were bounded |
| Less CPU than nfcapd, in seconds for one export of 150 s | 34.0, against 27.0 for nfcapd | 27.2, for a build without the changes of this entry | A tie, and not measured with them |
| CSV 1.5 times as fast: CPU-seconds of `replay` for 6M flows, alternately | 11.0, 12.2, 11.3 | 11.4, 11.8, 11.8 | Missed. Parsing and pushing are a sixth, and no other function has 5%. Next: pass the parser's columns to `push_run` |
| Sparse traffic at most twice the default mix, in ns per flow | 4,780 against 1,098 | 6,511 against 1,309 | Missed, and slower. Summing totals and counting their sparse cells take about 1,400 more |
