# Live IPFIX of 0.1.0 to 0.3.0, and nfcapd

Release builds on 32 otherwise idle vCPUs of an AMD EPYC (Zen 3), with 0.3.0 at `f6d663c`. Figures are the median and range of three runs.

Two senders export 125,000 flows/s over UDP for five minutes, across an hour's close. 0.3.0 and 0.1.0 run alternately on the same
traffic, and 0.2.0 and nfcapd receive each export beside them. Each release has 2 taps and 2 nodes, and Debian's nfcapd 1.7.1 only writes
the records to files. The three [exporter styles](../../docs/reference/generator.md#exporter-styles) run side by side. The senders' CPU is not counted.

```sh
python3 scripts/measure_live.py --nodes 2 --collector splitpath --collector OTHER_RELEASE --collector nfcapd -- \
    --input ipfix --preset carrier --exporter-style router --taps 2 --rate 125000 --duration 300s --start 2027-01-04T00:57:00Z
```

| Thousand flows per CPU-second | Router | Repeating router | Probe | Geometric mean |
|---|---|---|---|---|
| 0.3.0 | 757 (683–881) | 763 (691–888) | 777 (694–898) | 766 (689–889) |
| 0.2.0 | 510 (454–594) | 526 (465–602) | 540 (486–629) | 525 (468–608) |
| 0.1.0 | 338 (324–398) | 382 (375–456) | 351 (339–411) | 357 (345–421) |
| 0.3.0 relative to 0.2.0 | 1.48 (1.48–1.50) | 1.48 (1.45–1.49) | 1.43 (1.43–1.44) | 1.46 (1.46–1.47) |
| 0.3.0 relative to 0.1.0 (target 3) | **2.34 (1.72–2.61)** | **2.03 (1.52–2.32)** | **2.29 (1.69–2.56)** | **2.22 (1.64–2.49)** |
| The same, normalized by 0.2.0 (target 3) | **2.18 (2.17–2.23)** | **1.95 (1.90–1.97)** | **2.10 (2.10–2.19)** | **2.07 (2.06–2.13)** |

| Million records per CPU-second of a tap | Router | Repeating router | Probe | Geometric mean |
|---|---|---|---|---|
| 0.3.0 | 2.60 (2.24–3.02) | 2.59 (2.25–3.04) | 2.84 (2.44–3.29) | 2.67 (2.31–3.12) |
| 0.2.0 | 1.63 (1.41–1.91) | 1.70 (1.46–1.95) | 1.89 (1.62–2.19) | 1.74 (1.49–2.01) |
| 0.1.0 | 0.85 (0.81–1.01) | 1.01 (0.99–1.20) | 0.91 (0.87–1.07) | 0.92 (0.89–1.09) |
| nfcapd | 1.53 (1.30–1.64) | 1.45 (1.26–1.63) | 2.31 (1.98–2.54) | 1.72 (1.48–1.90) |
| 0.3.0 relative to nfcapd (target 2) | **1.72 (1.70–1.84)** | **1.79 (1.78–1.87)** | **1.23 (1.23–1.29)** | **1.56 (1.55–1.64)** |

Each ratio is computed within a run. The rows of 0.2.0 and nfcapd are from the exports that 0.3.0 received. The normalized ratio first
divides each release's rate by that of the 0.2.0 beside it. That cancels changes in the machine's speed, so it is the better estimate.
A probe's two-way record counts as two. Most of the gain over 0.1.0 is in the taps, and the nodes now take 45% of the total.
