# The data path after the fixes of the worst bugs of 0.5.0

fb2bdd59 against e35d99d9, both with the profile `quick`, in three alternating runs on an otherwise idle machine with 32 vCPUs of an AMD EPYC. All reports were exact, without marks.

```sh
splitpath bench --input ipfix --preset carrier --exporter-style router --taps 4 --nodes 4 --rate 250000 --duration 40s \
    --start 2027-01-04T00:59:20Z --hot-key-share 0.1 --seed 70113
splitpath bench --preset carrier --taps 8 --nodes 4 --rate 100000 --duration 100s --start 2027-01-04T00:58:20Z --late-one-in 1000 --seed 70114
```

| Thousand flows per CPU-second | e35d99d9 | fb2bdd59 | Ratio of the medians |
|---|---|---|---|
| Live IPFIX | 783, 805, 775 | 785, 779, 734 | 0.996 |
| Generator | 794, 758, 658 | 735, 752, 731 | 0.969 |

Both medians lie within the old runs' range. A node's peak memory with IPFIX was 280 instead of 274 MiB. The second job lasts 2 s, so it cannot show a few percent.

The fixes were timed together, and not each against its parent. Not timed: corrections (the second job published none), queries of corrected hours, CSV and nfdump files, spilling,
and a tap with many links.
