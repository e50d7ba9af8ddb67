# Overloaded nodes, failures at the close, and three sites

All runs use [measure_scale.py](../experiments/scale/measure_scale.py), `quick` builds and four cores of a machine with a load average
of 60 to 500. Each figure is one run, so none is a comparison to rely on. All reports were exact.

## 120 nodes on one core

115 nodes and 120 taps share one core, and the five voters another. The taps alone take about 60% of it.

| build | changes of leader | nodes marked down | `ListCopies` | report |
|---|---|---|---|---|
| before | 2 | 10 | 27,275 | 109 s |
| probes on the connection of the reads, a ping timeout that grows with the others' latency, connecting once streams are open | 1 | 43 | 25,073 | 124 s |
| also: connecting once a node is an owner, and the three rules below | 0 | 0 | 0 | **21.8 s** (target 15) |

The second row was a wrong guess. The 13,000 TLS handshakes cost about 2 ms each here, and starting them with the taps only moved them
into a core that was already full. The first two runs idled for 10 s before the taps started, and the last for 21 s, which its
connections needed. So the last run does not show what the rules gain by themselves:

- Once one ping succeeds after more than 1 s, the leader does not look for a better-connected voter. A partition gives prompt or no answers.
- While 8 members have had a heartbeat that was 2.5 s late within 30 s, the failure timeout is four times as long.
- An owner whose calls to 8 holders have failed does not ask the leader for other copies.

What remains is that each step is 14,400 fetches, which took about 20 s. Larger reads above 100 nodes would cut that.

Bulk connections now send a keepalive after 60 s instead of 4, which took an idle node from 32 to 14 TCP segments per second.
Ranking the audit holders partially, and the disks only after a change of 1/64, gave no measurable change at 120 nodes: 1.3 ms/s for an
idle node, and 22 to 25 for the leader. They matter from 600 nodes on, which was not run.

## A refused connection

The coordinator marks a node as down when its poll is refused while a report is due. Doing so in the whole closing slice would start the
recovery earlier, but an idle cluster can stay in that slice, and each restart would then count as a failure. A node is marked only
once until it answers again, because a firewall can refuse for ever. The runs below had the wider rule, and killed 0.2 s before the watermark.

| 24 nodes, 240,000 flows/s, hot keys | last watermark to report | target |
|---|---|---|
| an owner is killed | **4.0 s** | 3.5 s |
| the leader is killed | 4.7 s | 5 s |

The time is the repeat of 90 s of log by 24 nodes on four cores.

## Three sites

[zone_network.py](../experiments/scale/zone_network.py) puts each zone into a network namespace, 40 ms apart. There are 12 nodes.

| run | save p99; worst | IP bytes per flow between sites | report | two copies again |
|---|---|---|---|---|
| IPFIX from routers, 120,000 flows/s; the leader's site killed 35 s before the close | 81; 158 ms | 39, before any step was joined | 2.3 s | within 40 s |
| generator with server names, 240,000 flows/s; killed at the close | **179**; 306 ms | **69** | 7.2 s | within 23 s |

Both preceded the smaller frames. No change was needed for saving: a tap's six eligible nodes include two in the third zone.

**Slow start.** With packets of 1,500 bytes and 60,000 flows/s per tap, the median save took:

| batch interval | Reno | Reno, `tcp_slow_start_after_idle = 0` | BBR |
|---|---|---|---|
| 250 ms | 50 ms | 49 ms | 67 ms |
| 750 ms | 246 ms | 62 ms | 66 ms |

A connection that idles for longer than its retransmission timeout starts again from ten packets. No socket option turns that off, and an
unprivileged process may not choose BBR, so the installation sets the sysctl. A connection's first batches took 250 to 640 ms in these
runs. The same applies to the first copies at a third site, so a link at full load may miss 500 ms when a site is lost.
