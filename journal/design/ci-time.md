# CI time: run the steps side by side, and build each release once

The CI of 0.4.0 took 42 minutes on 32 cores. Most of its steps used few cores, and three of its six builds were of commits that never change.

| change | reason |
|---|---|
| The earlier releases are kept in `~/.cache/splitpath` | A machine's first run still builds all four |
| nextest, with the Rust, browser and documentation tests side by side | `cargo test` runs one test binary at a time |
| Lints and planted bugs start first, at the lowest priority | No test waits for them, and the simulator has its own clock |
| The cases that assert a delay get 12 cores of their own, beside the Rust tests | They failed under the load of the other cases |
| The other fault cases get two workers per core, the slow ones first | A case mostly waits: 64 workers use 9 cores on average |

No test was dropped or retried, and no timeout or seed changed. Expected failures are strict, except those that
[conftest.py](../../faults/conftest.py) lists as dependent on timing.

## Times

In seconds, on 32 cores that other work shared. Steps overlap, so they do not add up to the total. The second column had compiled
dependencies and cached releases, so it understates a machine's first run. It is from f9869a9c, where 16 fault cases and several Rust
tests failed, and the planted bugs stopped at the third.

| step | 0.4.0 | after |
|---|---|---|
| build of each earlier release | 265 to 331 | cached |
| optimised build | 354 | 165 |
| build of the tests | 318 | 123 |
| lints: Rust; scripts | 327; 88 | 252; 6 |
| planted bugs | 378 | 241 |
| Rust, browser and documentation tests | 474 | 204 |
| rolling upgrade | 214 | 108 (run alone) |
| timed fault cases | in the next row | 201 (30 cases) |
| other fault cases | 1,375 (2,587 cases) | 710 (3,143 cases) |
| total | 2,227 | 1,198 |
