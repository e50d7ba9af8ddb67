# Runs with late taps, late records, overload and retention

The designs are in [corrections.md](../design/corrections.md), [shedding.md](../design/shedding.md) and [retention.md](../design/retention.md). Only the
runs under "Late records" used corrections by difference.

```sh
scripts/measure_corrections.py SCENARIO NEW_DIRECTORY OPTION...
```

The script starts three local nodes, runs a scenario, and fails unless the reports equal the generator's ground truth.
The figures are single runs of development builds on a busy 32-core AMD EPYC virtual machine. Memory and disk use are
those of the largest node.

## A tap that is an hour late

`load --taps 24 --duration 61m`. Version 1 is exact in every run.

| Options | Peak memory, all taps on time | One tap late (`--tap-delay-s`) |
|---|---|---|
| `--rate 8000 --real-time` | 650 MiB | 420 MiB while waiting, 597 MiB while catching up |
| `--rate 30000`, unpaced | 613 MiB | 167 MiB while waiting, 578 MiB while catching up |

The backlog itself takes no memory, but clearing it at full speed takes more than live work: 20 minutes of the second
trace in real time peak at 371 MiB.

## Late records

| Scenario | Result |
|---|---|
| `late-few --rate 200 --duration 2d` | Ten records that are two days old take 0.13 CPU-seconds, 0.5% of those days. With `--duration 20d` they take 0.15. A record that relabels a flow of all 48 hours takes 12%. |
| `late-few --nodes 2 --rate 125000 --duration 65m --late-within 5s` | Ten records that are an hour late are published in 1.1 s, and the other half of a flow that is still live in 15 s. The log is in memory, and no live work runs meanwhile. |
| `load --real-time --nodes 2 --rate 125000 --start 2027-01-04T00:45:00Z --duration 17m --late-one-in 1000 --lateness 10m` | Version 1 takes 2.3 s instead of 0.7 s. Nodes use 42% more CPU and 22% more memory than without late records. The hour gets 3 versions. |
| `load --nodes 2 --rate 62500 --duration 65m --late-one-in 1000 --lateness 30m` | Unpaced. Version 1 takes 6.9 s instead of 0.4 s, with 33% more CPU, the same memory and 3 versions. |

## Overload

`overload --real-time --node-core 2 --taps 4 --rate 5400 --pattern-count 510 --duration 15m --start 2027-01-04T00:45:00Z`
puts all nodes on one core, with rules that need 1.9 cores. Version 1's totals equal the tap counters, and its shed and
bypassed bytes equal `unclassified-overload`.

| Load | Maximum lag | Version 1 after the last watermark | Shed bytes | Exact version 2 after a further |
|---|---|---|---|---|
| 1.9 cores for 15 min | never reached | 916 s | 0 | |
| | 10 min (default) | 671 s | 18% | 853 s |
| 2.6 cores for 6 min | never reached | 681 s | 0 | |
| | 60 s | 133 s | 59% | 888 s |

Shedding bounds the delay of the report, which otherwise grows for as long as the overload lasts. It saves no CPU in total.

With 6 of 24 taps bypassing half of their new connections, the report of 30M flows is exact:
`load --taps 24 --rate 50000 --duration 10m --site-taps 6 --site-bypass-share 0.5`.

## Retention

`load --taps 24 --rate 100 --duration 30d --daily-curve --setting storage.disk_budget_bytes=300000000` sends 150M flows,
or 6.4 GB of log, as fast as the nodes accept them. All 720 hours are exact.

| Maximum in days | 3 to 4 | 10 to 12 | 22 to 25 | 26 to 30 |
|---|---|---|---|---|
| Log and blobs | 244 MB | 263 MB | 225 MB | 215 MB |
| Memory | 542 MiB | 531 MiB | 520 MiB | 503 MiB, and 683 MiB as the last backlog clears |
| Raft files | 0.7 MB | 1.1 MB | 1.0 MB | 1.0 MB |
| Open files | 74 | 76 | 78 | 73 |
| Reports | 87 MB | 260 MB | 540 MB | 660 MB |

These runs have default settings and 62,500 flows/s per node (`load --nodes 2 --rate 125000`), at which an hour of log is
11 GB per node. All are exact.

| File system (`--file-system-size`) | Run |
|---|---|
| 3 GiB | 25 minutes in real time, with at most 2.3 GiB used |
| 4 GiB | One tap starts after the others have filled the disks |
| 5 GiB | A reclassification runs during a backlog of 40 minutes |
