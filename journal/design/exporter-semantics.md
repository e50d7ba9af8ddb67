# Exporter semantics

## Problem

The cluster was exact about its records, but a523f5e made wrong records from common exporters, and mostly marked them
as exact: Cisco IOS XR and IOS XE sampling 1,000 times too low, Cisco ASA and FortiGate (through nfdump) twice, nProbe's
reply dropped, running totals repeated after each file rotation. Each fault had one of two causes: a rule was missing, or
one route had it and another did not. nfdump's rows had no rules at all.

## One pipeline

nfdump's rows had to reach the same rules as messages.

| option | result |
|---|---|
| make the rules generic over a "field values" trait | rejected: two compiled copies, and `--field` would need a second implementation for column names |
| decode both into one struct of all values | rejected: about 80 targets to clear per record, which is what the old interpreter did with 45 |
| **encode each row as a binary record with a cached template** | one code path. `--field ignore=23` means the same for a row and a datagram |

Running real captures through nfcapd 1.7.1 showed what no document said. It prints a firewall's end time as 1970. It
prints the milliseconds of `t_event` without leading zeros, so `33.15` is 33.015. It uses `out_bytes` for elements 23,
232 and the reverse counter alike.

## What a session is

| key | fails when |
|---|---|
| address and port (a523f5e) | the port changes, a connection is reopened or a file is rotated: templates and sampling are gone |
| address only (RFC 3954) | two probes on one host use the same domain and template ids: one's data is decoded with the other's layout, silently |
| **follow the sequence numbers** | two processes of one host are at the same number at the same boot time |

A first design shared system-scope options by address. All files have the same "address", so one sampled file would have
scaled every later file of the tap. Options are therefore shared by exporting process, which is the set of domains that
were seen in one transport session.

When the numbering starts again, the bytes cannot tell a restarted exporter from another one. If the template is
identical and the old session has ended, the old rate applies until a new one comes, as an estimate with an alarm.
Dropping templates at every step back was rejected: exporters with several engines in one domain step back all the time.

## Loss and reordering

Exporters count earlier records, or include the current message (softflowd), with or without options records. Keeping
missing ranges under each convention would cost work for every message under the wrong ones. The tracker instead keeps
runs of consecutive messages after each gap, joins them as messages arrive, and reports what is open after 2 s.
Accepting any convention, as a523f5e did, hides a loss whenever the counts happen to fit another one, so the convention is learned.

A lost record lies before its export by the ages that the session's recent records had. The watermark's hour, which
a523f5e marked, is `--max-delay` too early.

## Wrong guesses

- "The translated destination is always the true one." It is for MikroTik. FortiGate's replies already have the inside
  address, and the outside one in element 226; translating them would have split every connection.
- "Element 232 is a reply." The Huawei capture has it alone, in one-way records.
- "Element 164 is loss." YAF counts ARP and other non-IP frames there, which would have made every interval partial.
- "A converted running total can move to the new table at once." Its key then lacked the VLAN, which appears only when
  the exporter sends its template again, and the total would have counted twice.
- "An ASA teardown without an entry is a whole new total." On a busy firewall an idle connection's entry is evicted
  long before its teardown.
- "A first interim record of several hours must repeat its start, so it can be shortened to one." softflowd, reading a
  capture, exports whole flows with the active timeout as their end reason. Shortening those would multiply the billed rate.

## Speed

Templates are compiled to offsets, with variable-length fields anywhere, and a field is loaded only when a rule asks for
it. Records leave in runs of 64. A record shorter than 1 s without SYN, FIN or RST skips the interim table.

Decoding 2 million IPFIX records from memory (60% TCP, all with SYN; 30% longer than 1 s; 40% named; no end reason), on
a machine at a load average of 34 on 32 cores, alternately:

| | ns per record |
|---|---|
| a523f5e | 262, 371, 224, 351 |
| now | 269, 305, 220, 318 |

That is a tie within the noise: compiling paid for the new rules and no more. About 43% of the converter's samples are
cache misses in the interim table, because any TCP record with SYN may repeat the SYN of an interim record. The next steps
are to hash a whole run and prefetch its buckets before the look-ups, and to write the run as columns. Learning that an
exporter never repeats SYN would skip most look-ups, but was left out because labels would then depend on the input's history.

decoder-speed.md continues from here.
