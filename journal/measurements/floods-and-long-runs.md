# Floods, a long run, new seeds and a fresh clone

All runs are of de49bce6, on one virtual machine of 32 cores that other builds and tests shared. Its load average was 40 to 330, so the
delays are upper bounds and the CPU times are inflated. Each row is one run.

## Floods

`scripts/measure_flood.py` with a `quick` build on six shared cores: three nodes, 31,250 flows/s and a tenfold flood for 600 s. A node above 4/3 of
its budget is killed. The data was on tmpfs, except for the unanswered floods. The targets are no kill, an exact report within 30 s, and at most twice the CPU time of ample memory.

| flood | budget; disk, MiB | load | kills | peak MiB | CPU-s of all nodes | report, s | exact |
|---|---|---|---|---|---|---|---|
| `--restart-at 320` | 16,384; 7,000 | 107 to 220 | | 2,066 | 212 | 4.4 | yes |
| the same | 512; 7,000 | 69 to 208 | 0 | 520 | 258 (1.22 times) | 8.7 | yes |
| `--unanswered --restart-at 300` | 16,384; 2,500 | 183 to 333 | | 723 | 98 | 1.4 | yes |
| the same | 512; 2,500 | 69 to 208 | 0 | 485 | 135 (1.37) | 4.5 | yes |
| `-- --hot-key-share 0.1 --late-one-in 1000 --lateness 1m` | 16,384; 7,000 | 44 to 129 | | 2,177 | 230 | 9.2 | yes |
| the same | 512; 7,000 | 107 to 220 | 0 | 519 | 407 (1.77) | **30.1** | yes |
| `--reclassify-at 480` | 512; 13,000 | 92 to 161 | 0 | 562 | 239 | 19.2 | yes |
| the same | 512; 7,000 | 164 to 333 | **3** | **743** | 752 | **111** | **unknown:** the last hour did not come within 240 s |

- The reclassification has no control. Its 239 CPU-s are 1.13 times those of the first row, which has a restart and no correction.
- In the last row the disks were full, so nothing could be spilled ([K42](../bugs/cluster/k42-small-disks.md)).
- Of the 30.1 s, the closing step took 17, and the correction that began at the close took the rest.
- Two further runs with 512 MiB, one with late records and one with the reclassification, were stopped at a load of up to 570. In the first, each node
  had received 40 CPU-s in 12 minutes, and was 8 minutes behind.

## A tap beside two lost nodes

In 100 runs of `faults/storage/test_ledger_beside_lost_nodes.py`, T5's test passed 100 times, and so did the test of the open sums.
The third test failed twice, because it read a temporary file that a node had just renamed. After that was fixed, it passed the remaining 37 runs.

## Live input with a short retention

`scripts/measure_soak.py`: 10,000 flows/s of IPFIX over UDP from four taps, with hot keys and records up to 4 minutes late, into three nodes with 8 minutes of retention.

| minute | nodes' RSS, MiB | taps' RSS, MiB |
|---|---|---|
| 18 | 221, 207, 196 | 48 to 55 |
| 36 | 231, 253, 220 | 50 to 60 |
| 54 | 228, 249, 231 | 50 to 60 |
| 72 | 239, 262, 237 | 50 to 60 |

The run lasted 120 minutes. Between the first and the last 20 minutes of its second hour, the nodes' RSS went from 238, 259 and 237 MiB to 241, 256 and 239, and that of the taps stayed equal.
The nodes had 44 or 54 file descriptors and the taps 20 in both periods, and no process's CPU rate rose by more than 1%.
**Its reports were not checked:** the script closed the open hour without `--allow-future`, which the tap refused. The script is corrected.

## New simulator seeds

A `quick` build, which has no debug assertions, ran the seeds from 7,000,000 on at about 2.5 CPU-s each. It was stopped after 135 CPU-minutes and a little over 3,069 seeds. Four failed, none with wrong bytes.

| seed | failure | state |
|---|---|---|
| 7001622 | a timeout on full disks | [fixed](../bugs/cluster/divided-checkpoint-waits.md) |
| 7002184 | a timeout from pauses of 5 s | [K41](../bugs/cluster/k41-chunk-reservations.md) |
| 7002757 | files: 255 ms after version 1, version 2 has equal rows and 11 instead of 12 loss marks | I3. Whether the mark or the simulator's expectation is wrong is not known |
| 7003068 | two of three disks stay full, and no watermark advances for 167 s | K42. The cause is not known. The seed passes on later code, probably with another history |

On 15f4ba95, the seeds from 8,000,000 on ran for 96 CPU-minutes, to about 8,003,300. Ten failed, so **the target of 10,000 passing seeds is missed** in both number and result.
That commit has two stricter checks of marks. No seed had a wrong total.

| seeds | failure | state |
|---|---|---|
| 8001667 | three flows with an unexpected label | the reference model was wrong, and is fixed |
| 8000351 | a version that lifts the marks of a transient gap | the check is too strict, by reading |
| 8000645, 8002185, 8002213 | false or misnamed marks of reordered datagrams | I11 |
| 8003192, 8003237 | version 2 lifts a mark of files | I3 |
| 8001991 | a timeout from pauses of 5 s | K41 |
| 8002653, 8003095 | the control state exceeds its budget by 31 bytes; totals are missing after 198 s | N800, not examined |

## A fresh clone

`cargo run --release -- demo` selects all crates of the workspace, so tokio gets the simulator's feature `test-util`. The README's next command, the install, then compiled
most crates again. With `-p splitpath` both share a build. With part of the dependencies already compiled, that build took 52 CPU-minutes, of which over 20 were the last crate and its link.

On 81510808, which differs from de49bce6 in documents, the demo was ready after 41 s on two cores, served its dashboard and ended on Ctrl-C. The programs from `cargo install --path`,
from the release archive and from a `file://` git URL each ran the manual's local cluster, `replay` and an exact `bench` of live IPFIX. All three reused the demo's build, so the git checkout itself was not compiled.

`scripts/check-changes` failed if a changed fault test had only slow or timed cases, because pytest then selected none. With that fixed, a change of one fault test and
of `splitpath-schema` took 67 s with warm builds, on six shared cores. A change of a product crate was not timed. It runs most Rust tests, which take 290 to 390 s in the CI,
after the builds and before up to 170 s of fault cases, so it can exceed 10 minutes.
