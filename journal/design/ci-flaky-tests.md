# Flaky tests: measure each wait's margin, and fix the cause's whole kind

About one of 4,400 tests failed in each full run, and a different one each time. No test is retried and no timeout is raised, so each failure needed its cause.

## Finding marginal cases before they fail

A pytest plugin wrapped `poll_until`, `Popen.wait` and `Popen.communicate`, and logged every successful wait that took over half of its timeout. One run of all fault cases showed these:

| margin | cause | change |
|---|---|---|
| 42.6 of 45 s, in four cases that had never failed | A piped tap waited 10 s for profiles and then 30 s for withdrawals, both from the same unreachable cluster. 0.4.0 waited 30 s | The product: both waits share the 30 s |
| 31 to 34 of 40 s under load, and 10 to 17 s otherwise | Billing cases publish months, at 10 ms of CPU time and several syncs per hour. The cases of one file did so at the same time | The cases start in the order of a hash of their names. That was not enough: two of the eight cases of six months still failed beside other jobs, at a load average of 335. Those eight now run with the timed cases. The cost per hour is unchanged |
| 35 of 45 s, 122 of 150 s, and others | They wait for a fixed timeout of the product, which load does not prolong | None |

## Failures

| failure | first guess | cause | change |
|---|---|---|---|
| `corrections cancel` did not exit within 45 s | Timed-out batches are sent again on a slow link. Wrong: the link's byte counter showed the same 25 to 31 MB in 0.4.0 | In 1 of 30 runs, the tap had ended its stream but not yet reported its exit. The command then waited 15 s for a process that a new leader might not know | The product: a reported exit ends the wait |
| A restored sample waited for a lost blob | A race with the manifest writer. Right | A release of lost data missed a manifest that was committed meanwhile | The product: the state rejects that release, and the command repeats it |
| `FileNotFoundError` in two cases, and a third by review | | They listed the directory of a running process, and then read files that it had renamed or deleted | Tests: `contains_bytes` skips such files, and `copy_disk` pauses the node. All listings in `faults/` were searched for the pattern |
| A report missed its 32 s | | Another build ran on the cores of the timed cases | They now run alone, which adds about 3 minutes |

A retry would have hidden both races of the product.

## Common causes

Two of four submissions were still refused, each for another rare failure. At that rate single fixes do not converge, so these remove shared causes.

| cause | change |
|---|---|
| A node joins at nice 5 and corrects at nice 15. Beside 63 other cases at nice 0, such a thread has a 3rd and a 28th of their weight | Each pytest worker and each cluster test of nextest is its own session. Linux divides the CPU among sessions first, so niceness counts only within a cluster. A cgroup for each case does the same, but needs code for both cgroup versions. Sessions have no effect if the run is inside a CPU cgroup |
| All cases shared one network namespace, so an outgoing connection could take another case's port | Each worker has its own |
| The driver ignored a failed `release-lost-data`, and the case then failed later, elsewhere | It waits until the command succeeds |
| `START` follows the clock, and differed between workers if a run began at the end of an hour. One load chose nodes without a seed | One `START` for a run, which is printed and can be set. The load uses its case's seed |
| A failure kept 2,000 bytes of each node's log | All logs, the configuration and `status` are saved in `target/ci-logs/failures` |
| Two cluster tests take leases on the files of a running node, which fails while it has one open | They wait for each lease |
| Three tests of the archive waited for an exact number of files, but the leader adds one of documents after a second | They count the files of reports |

Not done: tmpfs for the cases, which would hide slow syncs that users have too; and replacing the 363 sleeps.
