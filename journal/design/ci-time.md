# CI time: run the steps side by side, and build each release once

The CI of 0.4.0 took 42 minutes on 32 cores. Most of its steps used few cores, and three of its six builds were of commits that never change.

| change | reason |
|---|---|
| The earlier releases are kept in `~/.cache/splitpath` | A machine's first run still builds all four |
| nextest, with the Rust, browser and documentation tests side by side | `cargo test` runs one test binary at a time |
| Lints and planted bugs start first, at the lowest priority | No test waits for them, and the simulator has its own clock |
| The cases that assert a delay run alone | They failed under the load of the other cases. With 12 cores of their own beside the Rust tests the run was shorter, but a case of 21 s took 37 s when an outside build shared those cores, and the remaining margin was unknown |
| The other fault cases get two workers per core, in the order of a hash of their names | A case mostly waits: 64 workers use 9 to 14 cores on average. With the slow cases first, and each file's cases together, eight billing cases published six months at once, and one exceeded its timeout |

No test was dropped or retried, and no timeout or seed changed. Expected failures are strict, except those that
[conftest.py](../../faults/conftest.py) lists as dependent on timing.

## Times

In seconds, on 32 cores. Steps overlap, so they do not add up to the total. The run of 0.4.0 was a cold one that shared the machine after its
builds. The other two had compiled dependencies and cached releases, so they understate a machine's first run, which is not measured.
a0f4ed50 shared the machine, and failed a lint and four tests, two of them after a timeout of 120 s. f635507a passed, and had few crates to rebuild.

| step | 0.4.0 | a0f4ed50 | f635507a |
|---|---|---|---|
| build of each earlier release | 265 to 331 | cached | cached |
| optimised build | 354 | 119 | 63 |
| build of the tests | 318 | 72 | 22 |
| lints: Rust; scripts | 327; 88 | 103; 3 | 3; 3 |
| planted bugs | 378 | 300 | 236 |
| Rust, browser and documentation tests | 474 | 279 | 185 |
| rolling upgrade | 214 | 131 | 109 |
| 30 timed fault cases | in the next row | 192 | 228 |
| other fault cases | 1,375 (2,587 cases) | 666 | 638 (3,162 cases) |
| total | 2,227 | 1,066 | 931 |

On 5dc832a6, with 973 Rust tests and 3,394 fault cases, a run with warm builds took 25.5 minutes beside other jobs: 398 s for the tests, lints and planted bugs, 190 s for the
timed cases, and about 940 s for the others. A first run on another machine took 28 minutes for de49bce6. **The target of 20 minutes is missed.** The fault cases take over half of the time.
