# A generator that exports AS numbers

`exported-as-numbers.patch` makes the generator's routers state a remote AS, drawn by address from a Zipf distribution over `$NETWORK_COUNT` networks. Without it they state 0.
Apply it with `git apply` to repeat [the measurement](../../measurements/networks.md#the-exporters-as-numbers). It is not in the product, because it would change the workload of all earlier benchmarks.

# Rejected changes of the owners' sums

`interleaved-rows.patch` and `paired-records.patch` are in [the design](../../design/network-sums.md#rejected). They apply to the commits "join: look values up while a bucket is drained" and
"join: overlap the TLB misses of a drain, and halve its sums".
