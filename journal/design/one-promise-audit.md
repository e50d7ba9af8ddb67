# One driver and checker for the promises

## Problem
There were two black-box checkers besides the simulator's. `audit/` ran fixed schedules on separate machines, and `faults/history` ran a random load on one.
Each had its own process supervisor, recorder, history format, and checks of sums and version chains. Neither ran in the CI as a whole, so both
had fallen behind the proof of completeness. The random load's checks had never been shown to fail.

## Decision
One package has one recorder (`client.py`), history format, supervisor, checker and command. Twelve checks apply to both workloads.

| option | result |
|---|---|
| One workload for both | Not built. The generator gives hourly totals at any rate. The oracle explains every interval, but its check of 480,000 records took two minutes. Either would lose checks |
| Two workloads on common parts | Chosen. The package is longer than both were, because of types, the local machines and the tests of each check |
| Faults from a hypervisor only | A check after the last fix then needs a cluster. Network namespaces and ext4 images give partitions, full disks and power losses on one host |
| Recording the random load in the CI | It needs root and idle cores, and took 586 s on busy ones. Its checks are tested on committed histories instead, in seconds |

A scenario needs almost one core at 1,000 flows/s per node, of which the Python relays take a quarter. Eight of them fill 8 cores, so the random loads follow them.
