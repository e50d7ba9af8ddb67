# The cost of the bug fixes

This compares `d1f992e`, before the fixes, with `f8e12565`, after them. The median CPU time rose by 9% for live IPFIX and by 3% for CSV.
Both cost more in all three pairs of runs, and both medians lie above the earlier commit's range. The sizes are imprecise: there are
only three pairs, and the two commits' ranges overlap for both workloads. The live increase is in the taps; the nodes' change is
within the noise. Every report equalled the ground truth. Fixes after `f8e12565` are not measured.

| Median and range of three runs | `d1f992e` | `f8e12565` | Change of the median | Change within a pair |
|---|---|---|---|---|
| Live IPFIX, CPU-seconds | 10.49 (10.23–11.36) | 11.48 (10.86–11.74) | +9.4% | +3.5% (+1.0 to +14.8) |
| Of which in taps | 5.50 (5.18–5.87) | 6.20 (5.89–6.27) | +12.7% | +7.1% (+5.6 to +21.0) |
| Of which in nodes | 5.05 (4.99–5.49) | 5.28 (4.97–5.47) | +4.5% | -0.4% (-3.9 to +8.3) |
| CSV, CPU-seconds | 17.89 (17.28–18.06) | 18.39 (17.93–18.87) | +2.8% | +4.5% (+0.3 to +6.4) |
| CSV, wall seconds | 2.19 (2.18–2.21) | 2.62 (2.57–2.78) | +19.3% | +19.9% (+17.3 to +25.8) |

Flows per CPU-second fell from 704,000 to 644,000 for live IPFIX, and from 1,106,000 to 1,076,000 for CSV.

A replay takes 0.42 s longer. Of that, 0.4 s is the fixed wait at a cluster's creation, from the [fix of K18](../bugs/recovery/k18-reinstalled-founders.md).
`bench` also creates a cluster, outside its timed part: both commands together took 38.6 s (38.6–38.7) before and 39.5 s (39.4–39.6) after,
while the `wall_seconds` that `bench` reports stayed at 32.3 to 32.4.

Earlier comparisons with `d1f992e` gave +6.8% CPU for live IPFIX and +2.3% for CSV at `e156499` (five pairs), and +7.7% and +4.5% at
`67477869` (three pairs), so the three comparisons differ by less than the pairs within this one.

## Method

Both commits were built with Rust 1.95.0, and ran alternately on one otherwise idle guest with 32 vCPUs of an AMD EPYC (family 25) and 125 GiB.
Its host has other tenants. Each run is one replay followed by one live export.

```sh
cargo build --release --locked -p splitpath    # in a checkout of each commit
target/release/splitpath generate --output-dir trace --taps 24 --rate 33000 --duration 10m    # once, with d1f992e, on tmpfs

time target/release/splitpath replay --nodes 4 --rules trace/rules.toml --format json trace/*.csv > report.json
target/release/splitpath bench --input ipfix --preset carrier --rate 250000 --duration 30s --format json
```

| Workload | Input | CPU time | Check |
|---|---|---|---|
| Live IPFIX | 7,385,605 flows in 14,675,446 records over UDP, to 4 taps and 4 nodes | `tap_cpu_seconds` plus `node_cpu_seconds`, without the senders | `bench` exits with 0, and `differences` is empty |
| CSV | 19,786,383 flows from 24 links, 3.5 GiB | User plus system time of `replay` and its child processes, from `getrusage` | Every value of `trace/expected.json` equals the report's, with no extra hour, row or tap |

The runs do not cover faults, late records, rotated files, the exporter styles or an hour's close in real time.

## Every run

The runs are in order. The medians exclude the warm-up.

| Pair | Commit | Live CPU-seconds | In taps | In nodes | Save latency p99; worst, ms | Report delay, ms | Node MiB | CSV CPU-seconds | CSV wall seconds |
|---|---|---|---|---|---|---|---|---|---|
| Warm-up | `d1f992e` | 10.02 | 4.99 | 5.03 | 8.3; 12.4 | 146 | 251 | 17.55 | 2.28 |
| Warm-up | `f8e12565` | 11.34 | 6.08 | 5.26 | 8.7; 14.9 | 124 | 260 | 17.71 | 2.63 |
| 1 | `d1f992e` | 11.36 | 5.87 | 5.49 | 9.0; 10.1 | 137 | 253 | 18.06 | 2.21 |
| 1 | `f8e12565` | 11.48 | 6.20 | 5.28 | 11.7; 19.5 | 132 | 265 | 18.87 | 2.78 |
| 2 | `d1f992e` | 10.23 | 5.18 | 5.05 | 7.9; 12.6 | 150 | 247 | 17.28 | 2.18 |
| 2 | `f8e12565` | 11.74 | 6.27 | 5.47 | 9.6; 11.1 | 148 | 253 | 18.39 | 2.62 |
| 3 | `d1f992e` | 10.49 | 5.50 | 4.99 | 16.7; 60.8 | 156 | 256 | 17.89 | 2.19 |
| 3 | `f8e12565` | 10.86 | 5.89 | 4.97 | 9.1; 12.5 | 131 | 257 | 17.93 | 2.57 |

Both commits stored 30.5 to 30.6 bytes per flow and copy of the live traffic.
