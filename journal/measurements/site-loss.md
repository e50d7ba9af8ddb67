# The loss of a site at 6M flows/s

## Questions that need separate machines

One machine has neither the memory nor the cores for this load and its exporters, and loopback hides the transfers between sites.

1. If the leader's site is killed at the close, for what do the survivors wait until the report?
2. If it is killed two minutes earlier and returns at the close, while late records need a correction, for what do they wait then?
3. After the changes, does the report follow the last watermark within 20 s in both cases, exact and without a lost datagram?
