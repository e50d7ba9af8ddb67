# N321: through nfdump, a silent line card leaves no mark

- **Found by.** The model tester of input.
- **Symptom.** 300,000 of 600,000 bytes in complete intervals.
- **Cause.** All rows of a router have domain 0.
- **Fix.** None; not built. `export_sysid` is no domain id: two runs of nfcapd 1.7.1 gave the same two domains the ids 1, 2 and 2, 1, in the order of their first datagrams. After its restart a healthy router can therefore lose an id, which would mark it until the operator intervenes. Counting a router's concurrent ids avoids that, but cannot tell which link the lost one carried.
- **Tried.** Each id was given to the coverage monitor as an exporter of its own, by rewriting `ip4_router` in the rows. A swap of two ids left no mark. Two healthy inputs were falsely partial from then on: ids that change from 1, 2 to 2, 3 at a restart, and a line card that is idle for 20 minutes. Rows have neither templates nor sequence numbers, so an idle line card gives the same file as a failed one.
- **Cost.** None.
- **Test.** `faults/formats/test_nfdump_silent_domain.py`, which still fails.
