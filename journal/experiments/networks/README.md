# Unfinished changes of the network dimensions

Apply them in order with `git am`.

| patch | state |
|---|---|
| `1-prefetched-sums.patch` | It passed the cases of networks and savings. [The measured cost of a table](../../measurements/networks.md) includes it |
| `2-exporters-as-numbers.patch` | Reads elements 16 and 17 (known issue A1). It compiles, and has never run. Its message lists what remains |
