# Where the time goes at 6M flows/s

## Questions that need separate machines

1. Do 48 cores at three sites carry 6M flows/s of live IPFIX, and which phases and machines decide the save latency and the report delay?
   One machine has neither the memory nor the cores for that load and its exporters.
2. How long do saves and the report take if the leader's site is killed at the close?
3. How long does the report take at 1.5M flows/s on 24 machines if an owner or the leader is killed at the close?
4. What breaks first under more load, a backlog or adverse traffic?
