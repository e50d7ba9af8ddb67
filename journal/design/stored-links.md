# Link configuration in the cluster

## Problem

The mapping of interfaces to links was a list of options. A change restarted every link of the process, and a new link needed its credential
first. Each report also waited 10 minutes for late flows, although a declared active timeout bounds their age.

## Where a mapping changes

Input is decoded again after a crash, and by a link that catches up. Each pass must assign a message to the same links.

| option | result |
|---|---|
| By the flow's time | A flow spans the change, and the tap would keep every past mapping. Rejected |
| Swap the mapping in the decoder, as for a profile | Links at different spool positions would change at different messages, and count a flow twice or never. Rejected |
| **An entry in the spool (`SpoolEntry::Mappings`)** | Chosen. Every pass and every link changes at the same message, and the sockets stay open |

So a mapping applies by arrival time, and a past `--from` is refused.

## Other decisions

- `apply` resolves an interface's name once, and stores the index. A tap that resolved names would change a bill when a router renumbers.
- A new link is *pending*: its `Added` change is dated in 2100, so no report waits for it. The tap that feeds it moves that date to the next
  5-minute boundary. No new state was needed, and a missing credential delays no other link.
- Omitted links and keys stay unchanged, so a partial file cannot remove a billed link.
- The derived `--max-delay` is one value for the process, the maximum over its links' exporters. An undeclared exporter keeps the default.
- A new link reads the spool from before its mapping. If the tap had no mappings then, the link counted all those records again, unmarked. A trial from the manual found that.
  Unmapped input now belongs only to the tap's own link.

## Measurement

One run in real time, with three nodes on four shared cores, 10,000 flows/s over UDP and a declared timeout of 60 s. 100 links were added (`apply`
took 0.6 s) and remapped three times. No datagram was lost, all 505 samples were measured, and each interval's sum over the links was exact.
The report came 153 s after the hour's end. The tap used 0.1 to 0.4 cores and 470 MB, against 50 MB for one link.

## Costs that remain

- A change restarts the SNMP poller, which loses one sample.
- `TapSettings` has only the mappings and their conflicts. The other options are not stored.
