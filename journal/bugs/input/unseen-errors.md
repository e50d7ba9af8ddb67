# Wrong input that leaves no mark

Each of these has a healthy twin with the same messages. A mark or a refusal would hit that twin too, which is a plain exporter and must need no
configuration. So only a declaration that the operator makes unasked, or the [interface counters](../../design/interface-counters.md), can show them.
`status` asks for a profile on each link with a contract.

## Beside a true profile

| input | its healthy twin | why no declaration helps |
|---|---|---|
| A failed meter whose router still sends templates (K7) | an idle router | The profile is true for both |
| Interface 0 on the link's records, below 2% of the domain's bytes (K7) | the router's own and discarded traffic | Nearly every router has some, and it exceeds 2% of any idle link. "0 is never the link" would be declared everywhere, and is false exactly when the router misbehaves |
| Two samplers without element 61, on flows too small for both to sample (V18) | one sampler on twice the traffic | The records have one distribution. No value of `meter` can select one of two unlabelled records |
| Two meters without element 61, on a link with only keys of over 8 records a second (V18) | a tunnel, whose records are equal by chance | The same. Any other key of the link shows the copies |
| A restart and a loss that end at the expected number, in IPFIX | an idle router | The numbers are true for both |

Two rules were considered, and not built:

- **Interface 0 against the link's bytes, where the link lacks that direction.** A backup link with only BGP has inbound records and no outbound ones, since a router does not
  meter its own packets. It would be partial whenever the router receives anything else, and a tap's mark cannot be lifted.
- **Equal records of a dense key always come in even numbers.** That is evidence, but it needs a look-up for each record of exactly the hottest keys. It finds only links that have no other key.

`meter = "either"` on a translating router was a third case: each meter does see all packets, but the copy filter compares only within an address family. The proof now
denies `either` where one point alone has metered a family, and the other point counts in the other family. It can decide that, and the tap could not, because a copy that
lags would need a retraction. If the link also has native traffic of the translated family, only `ingress` or `egress` is exact, as the manual says.
