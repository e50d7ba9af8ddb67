# The exact rules of IPFIX, NetFlow and nfdump input

The manual's pages on [IPFIX and NetFlow](../../docs/reference/ipfix.md), [links](../../docs/operating/links.md), [nfdump](../../docs/operating/nfdump.md) and [partial intervals](../../docs/operating/coverage.md) give the common cases. These are the complete rules, with their thresholds.
A *stream* here is one observation domain of one exporter.

## Elements

| topic | handling |
|---|---|
| time | 152/153, 154 to 157, 150/151, 158/159, then uptime 22/21, also across its wrap; 161, 162 or 322 to 325 supplies a missing end. 154/155 may have pmacct's 16 bytes. IPFIX uptime uses boot time 160, from the record or options; without it, the flow ends at the export time, as an estimate. A start up to 60 s after the end becomes the end. On a socket, a record that ends over 5 minutes after both its export and its arrival is an estimate, and the time of its arrival is partial. If all records of a domain end over 10 minutes before their export, both times are partial until `export_delay` is declared. Records without any time end at their export, in partial intervals |
| 23/24 beside 1/2 | the reply if the template has an nProbe element. Otherwise a copy, and an estimate if the values differ; if element 1 is 0, they count in its place. In nfdump's rows, except such egress ones, differing values are the reply; equal ones are too if the exporter's recent rows differed, and otherwise a copy and an estimate. Settle it with `--field reverse_bytes=23 --field reverse_packets=24`, or `--field ignore=23` |
| totals | the difference from the same flow's previous record. Flows also differ by start, ingress interface, VLAN, ICMP type, 61, 138, 148, 234, 296 and 351. If the template has one of those last elements, or the flow has outlasted the active timeout, a start may drift by 2 ms per record, which is then an estimate. A later total with fewer bytes has wrapped at 2^32 if its added packets can hold the difference, and was otherwise reset; that record is an estimate. A 32-bit total whose added packets could hold another 2^32 bytes at 1,500 bytes each makes its intervals partial |
| interim records | SYN is removed if the exporter's interim records have repeated it, and a repeated start becomes the previous record's end. Without a known predecessor, a delta covers the declared active timeout, the announced one (36) of its template, or the one on which all caches agree. If there is none and its start may be repeated, it is [ambiguous](../../docs/operating/exporters.md#ambiguous-input), and is shortened to an hour if the exporter has repeated starts or it exceeds 8 days |

| input | the tap assumes | setting |
|---|---|---|
| records are there twice, without element 61 to tell them apart: over 1 in 64 equal ones, or of the bytes 1 in 8 in concurrent sampled records of one flow, or 1 in 3 in pairs of single packets. A flow key with over 8 records in a second is not examined | they are different packets | `meter = "both"`. If they are copies, export element 61 and both interfaces, or meter only on ingress |

## Interim records

At first the tap remembers every half that may continue. From 32,768 halves on, a live exporter without end reasons (element 136) has only its
long records remembered. Once 1,024 interim TCP records have shown what an exporter repeats, the tap remembers only the halves that need it,
those with a record of at least half a known active timeout, and a sample of one in 64 of the others. It therefore uses more CPU and memory for one active timeout after the exporter starts or
changes a template. If the sample shows a repetition that the tap has missed in other halves, it remembers the affected halves again. It marks
as estimates the time since the sample last showed none, and at least the surrounding 11 minutes. Running totals are always remembered, so no
counter depends on this.

## Sampling

If a wider scope still has a rate, that replaces the overdue one.

A rate holds between two equal announcements. The time between two different ones is partial until you declare the old rate for it, and the
new one from the change on. If messages are missing in that time, the intervals since the gap stay partial.

## Sessions

Options with system scope also apply to a domain that has restarted. A file without `--exporter` continues the state of the previous file.

| event | result |
|---|---|
| the sequence numbers or the uptime begin again | a new session, without the old boot time. On a socket, data waits for its templates; unless the uptime proves a reboot, the old ones apply after 10 s, as an estimate. The time since the previous message is partial |
| a new port or connection does not continue an open or failed one | likewise a new session. If it announces a sampling rate and the other had none, the other's intervals are partial unless it continues |
| an exporter with running totals or repeated starts has a sequence gap | the mark also covers the active timeout after it, because each flow's next record is spread over the gap |
| IPFIX sequence numbers continue without a gap between a link's files and its live input | loss totals pass from live input to files, and with the sampling rates from files to a link's first live run |
| the source address changes, and the sequence numbers continue; for IPFIX, without a gap | a new session, whose running totals and interim records continue |
| a new UDP port continues the numbers, but redefines a template | a new session, unless the old one has options |
| IPFIX numbers include the message's own records, or omit options records | the tap learns that from the first step that shows it. If all messages have equally many records, declare `numbering = "own-records"` first |
| IPFIX numbers count messages, or templates too | the tap learns that after 8 gaps. Declare `numbering = "messages"` to avoid those |
| all messages have the same number | their intervals are partial until `numbering = "none"` is declared |
| templates, options and data have different uptimes, and one sequence | one session |
| a template is withdrawn over UDP | it still applies (RFC 7011, section 8.4) |
| a proxy sends each datagram from a new port | the session continues, and its sequence numbers still show a loss |
| a UDP relay forwards several routers from one port | each gets a session if its uptime differs by over 30 s, or its IPFIX sequence number by over 2 million. IPFIX routers with nearer numbers and equal domain ids share one, as do NetFlow v9 routers with equal uptimes and different templates, and their intervals are partial. `--interface` cannot tell the routers apart, so make the relay keep their source addresses |
| messages are missing after 30 minutes of silence | data likewise waits 10 s for its templates |
| a message is up to 2 s late; in a file, also up to 16 messages | no loss |
| a datagram is later, by up to 2 minutes | its gap is counted, and the mark is lifted when it arrives. A mark stays if the datagram has a new rate or an overtaken running total |
| a datagram comes again | it is ignored. After more than 1,024 others, its sequence number and export time identify it; if it is older than the 512 remembered ranges of those, it is counted and its intervals are partial |
| a template id gets another definition | waiting data keeps the old one. If messages are missing or reordered near the change, the intervals since then are partial |
| all 512 sessions are in use | one that is closed, was replaced, has no template or was silent for an hour is replaced. Otherwise the message is undecodable |

Running totals and interim records continue in all these cases. The [proof](../../docs/operating/coverage.md#causes-in-the-sequence-numbers) marks the missing messages. Any other loss marks
the intervals from its export time back to the age of the session's oldest recent record, apart from isolated ones that are over 32 days old. Export times that are over 366 days
apart show a step of the exporter's clock, and a live gap then lasts as long as it did at the tap. In live NetFlow v5 and v9, the uptime shows smaller steps too.

## Two meters

A declaration with `--from` applies to the records that end from then on.

The rest of this section concerns `either`, which is also what the tap assumes without a declaration.
If the counted meter is removed, the tap changes to the other once that has reported alone for 10 minutes and 32 records.
In a file that is older than counted records, 3 minutes suffice, and the change applies only to the time between those records.
It then counts the records that it has dropped in that time, up to 32 MiB of them (about 250,000), unless they were in an earlier file,
or precede a takeover and the standby lacks some. The time of the change is partial. The others that it dropped until then count as rejected. So do those of a shorter pause, of over 9 s, if they hold at least
32 times the packets of the pair's smallest counted record. The tap reports that 5 minutes and one active timeout after the pause.
Discarded packets have their own counted meter.
Above 65,536 pairs the tap forgets the idlest choices, and marks the first record of each new pair in the next 10 minutes as partial.

`either` is wrong for a router that translates or tunnels between IPv4 and IPv6, as for NAT64, and for meters that state different interfaces or VLAN ids
for one packet. Declare `ingress` or `egress`. If one meter alone reports an address family, and the other one counts in the other family, `either` confirms nothing.

The reverse halves of two-way records have their own counted meter, unless the first one is a copy of a forward record, or the reverse (below 100 kB, only if its two directions differ in bytes).
A copy with another flow key, as behind NAT, needs a second one. If 64 samples of each kind of record, over at least 10 minutes, have none,
the reverse halves get their own meter again, and that time is partial.

## Links

| record | result |
|---|---|
| has one VLAN id | that id applies to both its interfaces. In nfdump's rows, an id of 0 beside another is untagged once the file has shown an id on that side for that exporter. Until then it is absent, and the intervals are partial; `--field ignore=59` (or 58) settles that it is absent |
| lost or rejected | makes the interval partial on every link of the process. Each link has the counters, and a report over several links counts them once. An invalid record with known, mapped interfaces concerns only their links, and so does any whose template has no addresses |

All links of a process change their mappings at the same message. The links of a tap with sockets or standard input share one decoder while they are up to date.
A link that is catching up decodes for itself, and delays no other. Files are decoded once per link.

## Marks

A reboot can set a router's clock back. So if the messages after a gap soon fall silent for longer than they have lasted, and for over
5 minutes, the mark extends to the end of that silence.

A withdrawal and a complete resend lift every mark. Only they lift the oldest gaps of a link that has over 2,048 open ones.

`tap --until` and `taps retire` end the streams whose last message is within 10 minutes of the link's last one, also if only a standby has received that. For `--until`, a live tap must have stopped in order,
and one with a standby within 10 minutes of its last message. Neither ends a stream that a lost batch, or a downtime of the tap, follows.

A live tap lifts none of its own marks in an interval where one was withdrawn. If it has marked that interval again, withdraw it again.

A name that two interface tables list under an unmapped index, without the mapped one, counts as a renaming to `moved-to-INDEX`.
A domain continues the names of a domain of its exporter that has ended. Domains that export at the same time keep their own names.

Without declared domains, two routers with one domain id can hide each other's gaps in files that name no exporter. A stream whose input was all withdrawn leaves no mark.

## nfdump

With `--stdin`, the first row waits up to 10 s for the profiles, and those of the tap's first link decode the rows of all its links.

| profile | a file is missing if |
|---|---|
| with `file_period`, which is nfcapd's `-t` | a period has no file. `received` places a row, and a file without rows counts for the period between its neighbours |
| without | no row ends for over half of a file's duration, unless the names on both sides are consecutive |

Names are consecutive if a counter, a time of day or a timestamp in them advances by 1, or by the least step of at least three
files. Separators, UTC offsets, month ends and daylight saving time skip nothing. After a declaration, the link's next file
decides the marks of the last 2,048 files again. [Missing files of nfdump](missing-row-files.md#which-time-an-input-explains) says which time each input explains.

| input | reading |
|---|---|
| firewall events | dated by `t_event`. Versions 1.7.2 to 1.7.9 drop the connection's start, so it comes from the creation event, or is a minute before the first update. A teardown after neither makes the hour before it partial, and so does an update that is sent after later ones. A teardown after updates without a creation event may include earlier updates, so the hour before it is partial. If the firewall exports no creation events, declare `omits_creation_events = true`, from a time when the connections that are older than the link's first file have ended |
