# Baseline

The tag `baseline` is commit `50218304c5cfe29a2e7568ac9609db41ba652cd2`: the first version in which real tap and node processes turn
record files into exact reports. It has no TLS and reads no binary trace. Later versions are measured against it.

## Exactness

`splitpath replay` matched the expected report, counter for counter, on 22 small reference cases and on the AGH campus
hour (3 and 24 nodes), and on the 20M-flow peer trace (4 nodes).

## Figures

20M flows, 42.5M records, 4.6 GiB of CSV in the page cache, 24 taps, 500 rules. A 32-vCPU AMD EPYC guest that was also
compiling, so system time varies widely. CPU is user plus system time of all processes.

| System | CPU s | Flows per CPU-second | Wall s | Peak memory |
|---|---|---|---|---|
| splitpath, 4 nodes, run 1 | 44.7 | 447k | 11.0 | 1,985 MiB in all 29 processes, 407 MiB in the largest |
| run 2 | 37.2 | 538k | 4.1 | 2,110 MiB, 414 MiB |
| run 3 | 39.4 | 507k | 4.1 | 1,712 MiB, 399 MiB |
| Tuned Flink 2.4.0, one run, 20 minutes earlier | 310.4 | 64k | 22.0 | 17,382 MiB |

`splitpath demo` printed its report in 2.1 s on two cores (`taskset -c 0,1`).

## Known fault

Minutes after the tag, the first simulator run found that a checkpoint with an empty partition never completed, so
its owner retried forever and reports stopped. It needs sparse traffic and a checkpoint, which no short replay reached.
The commit "join: store live flows per group of partitions and stream checkpoints" fixed it.
