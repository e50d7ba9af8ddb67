# The exact rules of the spool, pipes, watched directories and takeovers

The manual's pages on [live taps](../../docs/operating/taps.md) and [standbys](../../docs/operating/standby.md) give the common cases. These are the complete rules, with their thresholds.

## Spool

The tap receives from the moment it starts, even if no node is reachable. Input first goes to the spool's memory-mapped file `staging`, which
survives a crash of the process. What two nodes have not saved within 1 s of its arrival is synced to segments, and deleted once they have. So a busy
tap of a healthy cluster writes almost nothing. All input is synced before it is sent with `--stdin` or `--standby`, and while the
tap has running totals, repeated starts, or data that waits for a template. Templates of UDP exporters, waiting data and running totals
survive a restart. [standby.md](../../docs/operating/standby.md) says how to lose no datagram while a tap is down, and how such a loss is shown.

The tap drains a UDP socket every 20 ms, or more often if its buffer requires that. Above 2,000 datagrams a second it saves CPU by pausing for up to 80 ms.
It then starts a second process, `splitpath guard-socket`, which holds the socket and spools the queued datagrams after a crash. A socket that
[systemd holds](../../docs/operating/standby.md#restarts-without-a-gap) needs no guard. The first process of a container gets none, and keeps the short pause.
A pause fills at most an eighth of the buffer, so a sudden burst can have 8 times the usual rate, or more with a larger `net.core.rmem_max`.

| event | result |
|---|---|
| SIGTERM or Ctrl-C | queued input is spooled, then the tap sends for up to 10 s. A UDP tap without a standby receives while it waits for the cluster, and exits within 3 s of its last datagram. The next start sends the rest |
| crash or power loss | a crash loses at most the last 20 ms of input, or 80 ms if the guard is killed too, and a power loss at most 1 s. That shows as a sequence gap. If all earlier input was saved, a power loss can leave the spool empty, and the tap continues with the templates that the cluster has. For text on standard input it is a listening gap, as is any stop before the end of the text, unless the next run is given the last spooled record again |
| a piped text ends | its writer may have failed. Unless a later run repeats the last record, the time from it to the next later record is partial. If each run is complete by itself, declare `is_continuous = false` in the link's [profile](../../docs/operating/coverage.md#declaring-an-exporter), which lifts those marks. They stay if the text ends inside a row, or if it has no valid row or is closed over 1 s after its last one and the times of the next run do not adjoin it |
| a `--stdin` tap is killed, and both of its nodes restart | start it again with its spool before any other command of that tap. Nothing else proves the end of its stream, so the time from its watermark on would be partial |
| no leader | saving continues. Only a `--stdin` tap waits, at a mark or a record from before its watermark |
| spool at its limit, or under 512 MiB free | TCP and standard input wait; datagrams are dropped and counted. A spool below 8 MiB may use that reserve, so a late tap can always catch up |

## Pipes

The running totals and interim records of nfdump's rows continue from one piped run to the next. After a crash, or with another
spool, the totals of open flows can count twice, and their intervals are partial. Of such input, you can pipe in again that of
the previous run or the first one; give any other as a file. Input that begins over 5 minutes before the latest row is read
without the earlier runs' state. Later input restores the withdrawn increases of the rows that it repeats. To repeat IPFIX with running totals or repeated starts, pipe it in from
the first message of the first or the previous run, or give it as a file. An overlap of up to 5 minutes also counts once.

## Watermark

The watermark is `--max-delay` before the latest time at which every input was found empty. If the tap is stopped while data waits for a template, and a run without the spool advances the watermark,
that data's intervals are partial. A step of the clock to the cluster's time changes the length of no timeout.

## Watched directory

A name is also temporary if its last extension begins like `.part` or `.current`.

A symbolic link is read and moved like a file, and refused while its target is inaccessible. It is ignored if its own name is
temporary, or is `latest` or `current` with any extension, or if its target is a listed file of `DIR`, `sent/` or `refused/`.
A link to a file further below those two is not sent if it is a copy of a sent file, and is refused if it has a withdrawn time.

A file in a subdirectory is not sent, and makes its intervals partial until you move it up or remove it. It raises the
`refused_file` alarm once it is older than `--max-delay`. A subdirectory is ignored if its name is temporary, such as
`.archive`, or if it has a `sent/` of its own. So are sockets, FIFOs and devices.

A refused file's marks stay while `DIR` is a directory that never had a refused file, such as a bare mount point.

A file is also refused if it cannot be opened or decompressed, has invalid input and no valid record, or is a `.csv`, `.trace`,
`.gz` or `.zst` file of length 0, or has that length after rows of nfdump and is not named `_SUCCESS`, `*.done`, `*.ok`, `*.ready`, `*.complete` or `*.lock`. If it begins or ends with invalid input without a time, or ends in an unfinished row or
message, its valid records are sent first. The times of unreadable records are unknown, so the mark reaches from the records
before them to the file's modification time, over at most one day after those records. If the file's beginning is unreadable,
or its rows are not in ascending order, the mark also covers the day before. A withdrawal does not lift these marks.

## Defects

| counter | counts |
|---|---|
| `sequence_gaps` | messages that are missing from an exporter's sequence, its restarts, and IPFIX streams that were open when the tap stopped. `status` also counts the gaps that were filled later. A report has only those in partial intervals |
| `lost_packets`, `lost_bytes` | what exporters report as not metered or not sent. Such records add to `lost_records` |
| `undecodable_sets` | malformed messages or sets, and data whose template never came. Input that is no flow export, such as a health check, is only logged, unless it comes from an exporter's port or connection, or is binary on TCP |
| `socket_drops` | datagrams that the kernel dropped, and refused datagrams or connections that begin like an export. An alarm counts all refusals. Raise `net.core.rmem_max` to 16777216 |

Estimated bytes belong to the hour of their records, and a loss marks every interval that the lost records can belong to.

## Takeovers

A new process leaves the standby 10 s to take over. The cluster keeps each exporter's templates, sampling rates and boot time with the tap's position, and the choice between ingress and egress copies.
Larger decoder state is a blob, which the code calls the decoder checkpoint. It has the application names and, above
1,024 pairs of interfaces, the choices of copies. The tap stores it within 2 s of a change. A tap with `--standby` adds its
running totals when it is stopped. It may take as much of the nodes' disk budget as the tap's ledger.

The intervals around a takeover are marked partial in these cases:

| case | effect on the bytes |
|---|---|
| A datagram is missing from the copy of the tap that was responsible for it, and is not [forwarded](../../docs/operating/standby.md#input-that-only-the-standby-has) | its records are lost |
| The standby has none of an exporter's last eight saved messages. It started too late, or the router numbers each destination's messages separately | records near the takeover can be missing or repeated |
| The exporter sends running totals, the active tap could not store them, as after a kill, and the standby missed messages within the last active timeout, for example while it restarted | the next total of each older flow only sets the base for later ones, so its increase is lost |
| The two copies have running totals in different orders just at the takeover from a tap of 0.3.0 | an increase can count twice |
| The active tap had saved a part of a datagram, and the standby lacks the earlier totals of its other records | those records are lost |
| The failed tap missed the change of a template or sampling rate, and the standby did not | the records between that change and the takeover are wrong |
| The link has copies on over 1,024 pairs of interfaces and the checkpoint lacks some, or the failed tap ran 0.2.0 | records near the takeover can be missing or repeated |
| Data was waiting for its template in the tap that failed, and the standby has other waiting data, or fails too before the exporter's next message | as much as either tap lacks is lost; all of it if it waited for options, or after a second failure |
| The position has no state of an exporter, and the standby has received it for under 35 minutes. That happens after a tap of 0.2.0, or if the templates and rates of all domains exceed 32 KiB after compression | a sampling rate can be missing until it is announced again |

Forwarding needs the datagram before the gap in both copies. A standby keeps 20 s more input than the active tap has saved, rounded up to a spool segment with a snapshot, and `--spool-limit-mib` applies.
After a restart, the watermark waits at least 10 s for each exporter's next message before it marks a listening gap. `--until` then does not end that exporter.

## Cost

[performance.md](../../docs/reference/performance.md) has the figures. This feeds one link's peak of 140,000 records/s to a real tap through each
input, in messages of 20 records, and prints its CPU use:

```sh
cargo build --profile quick -p splitpath --bins --examples
target/quick/examples/measure_live_taps target/quick/splitpath
```
