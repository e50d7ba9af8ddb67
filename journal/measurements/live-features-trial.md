# A trial of interface counters, live traffic and link files

A model that had not built these features used them from the manual, on de49bce6 with three nodes. Everything ran on three cores of a machine with
a load average of 100 to 550. Each figure is from one run. libfaketime moved the clock, so that an hour's end fell into each run; it ran at its real speed.

## The alarm of interface counters, and the bill

`experiments/counter-alarm/observe_counters.py` sends real frames through 14 veth interfaces, whose kernel counters Debian's snmpd serves. One tap feeds all links, with 10 flows
a second on each. Two links are healthy. On six, the IPv6 flows (30%) stop, and on six the export keeps 1 packet in 10. The hour's end is also the month's.

The table has the minutes from the time at which the first faulty interval was counted to the alarm, which was read every 10 s.

| the fault begins at minute | 50 | 52.5 | 55 | 57.5 | 0 | 2.5 |
|---|---|---|---|---|---|---|
| missing family, active timeout declared as 60 s | 0 | 4 | 0 | 10 | 4 | 4 |
| missing family, default options | 0 | 4.5 | 0 | 10 | 4 | 4 |
| unannounced rate, either configuration | 0 | 0 | 0 | 0 | 0 | 0 |

The time of counting is that of the first alarm about the interval: 2.7 to 3.7 minutes after its end with the declaration, and 10.7 to 11.7 without.
From the watermark's passing, the worst case is 10.7 minutes. From the fault itself, it is 15.2 and 23.2 minutes.

- The healthy links had no alarm, differed by 0.09 to 0.15%, and got both months' bills.
- `bills issue` refused the second month's bill of all 12 faulty links, in both runs, and the first month's of 7 of the 8 whose fault began in it.
- The eighth lost 30% for the month's last 2.5 minutes, which is 1.25% of an hour and 7.5% of 10 minutes. That is within both tolerances.

**Why a run under load had lacked alarms.** That run's output was not kept, so this is a reproduction of its symptom. `faults/measure_counter_alarm.py` serves its counters by a shell script,
which snmpd starts once for each object. With 30 busy loops on its core during one boundary, 7 of 13 polls timed out. Those links raised `unread_counters`, which the program did not print,
and had two unchecked intervals. Of the three links whose mismatch was due then, the two with a missed poll lacked it, and the third had it.
The kernel's counters missed no poll, although their tap could run on the same core. The program now prints that alarm.

## Live traffic

`experiments/live-view/observe_links.py 6000`: 25 minutes, 100 links of one router, 3,000 flows/s, and Prometheus at 15 s.

| observation | result |
|---|---|
| a cut link, while another tap was stopped | an open page showed it after 140 s, and the alert fired after 146 s |
| 75 queries of 30 minutes, by the command line | median 0.08 s; at most 0.47 s, except 0.88 s for the first after the leader was killed |
| complete intervals of 25 answers, across that failover | all 13,800 cells equal version 1 |
| the report | 152 s after the hour's end |
| 99 links added, and all remapped three times | the bytes sent and saved are equal; 401 samples measured, none partial |

Chromium showed the page at 1,280 and 390 px, with these links and in the demo. There each control and the export were used, without an error or horizontal scrolling.
A takeover was not part of this run; `faults/test_provisional.py` has it.

**The nodes' CPU.** `experiments/live-view/time_queries.py` sends one export to three clusters at once: 7 minutes of the carrier preset from 4 routers, at 50,000 flows/s. Only the third is queried,
as by Prometheus and one open page. All were exact.

| CPU seconds | first | second | queried |
|---|---|---|---|
| taps | 31.5 | 31.8 | 31.3 |
| nodes | 25.9 | 26.8 | 27.8 |

- Without queries, the nodes only encode and decode the minutes of each block. In 4 minutes of `perf record` on queried nodes, all symbols of block descriptions, minutes and provisional traffic
  had 60 of 24,504 samples. That is 0.24% of the nodes, and 0.11% of taps and nodes together. It omits their callees, such as the allocator.
- The queries added 1.5 s, or 0.35% of one core, including the other metrics of each scrape. The two equal clusters differ by 0.9 s. At this low rate that is 2.5% of the total.
  A query reads block descriptions and sums, so its share should fall at higher rates.

The same with 150,000 flows/s for 6 minutes gave 49.6, 49.3 and 50.4 s for the taps, and 37.3, 37.3 and 38.5 s for the nodes. The queries added 1.25 s to the nodes, which is again 0.35% of a core, and 1.4% of the total.
The third cluster's taps, which no query reaches, were 0.95 s higher too, which shows the noise.

## Adding 99 links under more load

`observe_links.py RATE remap`, on builds with the fixes of this trial. The last three runs are of b4ec695a.

| records/s | result |
|---|---|
| 50,000 | The tap fell behind. When it was stopped, 5 s after the export, 82% of the bytes were saved. No interval was measured |
| 50,000 | The watermarks advanced by 7 s in 25 s. The main thread used a whole core, the process 5.4 GB and the spool 1.2 GB. No datagram was dropped. The run was ended |
| 50,000, waiting before the stop | 97% were saved when the export ended, and every byte 10 s later, without a defect. The tap took 4.4 GB |
| 15,000 | The bytes sent and saved are equal, and all 101 samples are measured. The tap took 1 GB and a fifth of a core |

That is N799. The profile of the second run is flat, led by the conversion of rows, the growth of their tables, and page faults. The probable cause is that a link joins the shared decoder only at the end of
the spool. Until then 99 links each decode all records, which at 50,000 a second is more than these cores could spare, so the lag sustains itself. That was not confirmed. A new link could instead start as a member of the group.
The builder's run at this rate had passed, on an earlier build and without libfaketime.

## Files and commands

| input | result |
|---|---|
| 26 respellings of a link file, 27 of a profile file and 52 of a counter file | the clean file's result, or a refusal with its cause. An empty or `NaN` counter omits its interval |
| 28 unusual or invalid link files | each refusal names its line. `capacity = 100` is 100 bit/s, and the dry run prints no values |
| a wrong `--expected-digest` with a new link | the link was registered, although the error said that nothing was stored. Fixed |
| 5,000 new links in one file | the dry run took 3.6 s. `apply` registers them one by one, and had 2,545 when it was stopped after 100 s. They stay pending |
| a month of counters, with the leader killed after 1 s | all 8,928 samples were saved in 7 s, and blocked the bill. A corrected import took 2.3 s, and the bill was issued |
| invalid ranges, steps, links and tolerances, by command line and HTTP | refused with their cause |

Reading the poller showed [two more bugs](../bugs/meters/counter-polls.md).
