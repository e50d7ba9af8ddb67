# Remote AS, evidence and reverse link

## The problem

Planners could not ask which network to peer with. A routing table as `server_prefix` rules took 20.7 MB, against a limit of 4 MiB, and would have
added 80,000 classes to a dense matrix of links by classes. The requirements pull against each other:

- A version is a pure function of its revision, whatever the node count, and although corrections are differences.
- Its size is bounded whatever the addresses are.
- The 100 largest networks are exact.

A sum is linear, so it survives any division among owners and any difference. "The largest K" is not.

## Options

| Option | Why not |
|---|---|
| A heavy-hitter sketch in each owner (Space-Saving, Misra-Gries) | Its content depends on the partition assignment and the order of records, and it cannot be subtracted |
| A linear sketch (Count-Min) | No row is exact |
| The list of an hour is committed before it, from earlier hours | Bounded everywhere, but the first hour and a replay of one file have no list, and a network that suddenly grows is missed just when it matters |
| All networks in the version | 80,000 networks, 200 directions of links and 12 intervals are up to 192 million cells an hour, on every node for ever |
| Exact sums, cut at publication, and a correction changes only the listed networks | Always right, but late records that make a network large leave it with bounds, so the version depends on the order of arrival |
| **Exact sums, cut at publication, and the uncut sums stay beside the log** | Chosen. The option before it remains as the fallback |

## The design

**One table of dimensions.** `SparseDimension::get_definition` says, for each dimension, which other dimensions each of its sections has and how many values it
lists. Totals, sections, queries and exports use only that table and 32-bit values. The traffic cells stay as they are, so earlier versions and their digests do too.

**Only known values are counted.** The rest of a traffic cell is `unknown`, by subtraction. Every grouping therefore has the same total by construction, a version of
0.4.0 answers every query, and a cluster without a table does no work for networks.

**Totals have all values,** as sorted runs of varints for each interval, link and label. A run is a few addends of geometrically falling length, so a merge rewrites a cell a
logarithmic number of times. A record adds at most one cell of about 8 bytes for each dimension, so totals stay below the size of the log that they count. Owners reserve them, and the
table's index, from the pool of live flows.

**A section lists the largest values** that fit into a budget: the size of the version's traffic cells. It has three levels, because a network costs about 10 bytes in the
hourly level and 240 bytes for each link and label in the finest one. With only the finest level, a network that is the 100th of a month drops out of some hour, and its row is inexact.
For each label, the value with the most cells has none, and gets what the others leave. Evidence is then free where a label has one kind, and so is the row of the unlisted networks.

The first 100 networks are listed whatever they take. No design can avoid that conflict: `savings` needs their 5-minute samples, which are 2,400 cells for each link, and an hour with ten applications
has 240.

**Corrections.** The closed hour's sums are blobs already. If a version is cut, the control state keeps them until the local floor passes the hour. The section has the digest of the cells that it was
made from, and a correction uses the sums only if they have that digest. So no path that changes a version (masks, replays, records past retention, restores) has to invalidate them. A version
that changes only its marks copies its sections.

**A table is versioned by the schedule of the rules.** A period names the digest of a pair: a rule text and a table. Steps, corrections, cancellation and the history past retention needed no change.
The table itself is a document that the receiving node adds to the archive, with the compare-and-swap that the leader uses for pending documents, so Raft has only its digest.

**`server_as` is resolved when the rules are compiled,** into the prefixes of those networks. It costs nothing per flow.

**The exporter's AS is an attribute of a block,** like the protocol, so pages and frames keep their layout, and a record without one costs nothing. Only the remote one is stored. The
price is a dictionary entry for each network: a block with more of them than one owner has entries is decoded by its holder instead of forwarded. A column in the pages would avoid that, but widens every entry of a frame, and was not built.
[The price is high](../measurements/networks.md#the-exporters-as-numbers) with thousands of networks, so [block 6 has that column](remote-as-column.md).

- The first draft hid the number in bytes of the dictionary that 0.4.0 ignores. Its nodes would have stored, and decoded, thousands of equal entries. The conversion to block version 4 now rebuilds
  the dictionary, and a property test compares its bytes with those of records without numbers.
- A stored template has targets, not elements, and 0.4.0 stores 16 and 17 as ignored. Nearly every router's next announcement would have been a redefinition, which marks the time since the last gap, and makes
  a restarted exporter's sampled template look new. Definitions and their digests therefore do not distinguish these two targets from an ignored field.

**Evidence is a part of the join's class,** so it costs nothing per flow either. The matrix is summed by evidence when it is emptied. **A split flow keeps its two taps** in its extension. An XOR of
the taps would be wrong for a record on a third link, and the state word has no free bit anyway. A one-sided flow keeps the networks under which it was counted, because a late join moves those bytes, and the table may have changed since.

## The AS numbers of the built-in rules

They were written from memory, and then searched for in public repositories and pages, among them nDPI's script that lists the networks of its protocols. No registry could be reached.

| Numbers | Result |
|---|---|
| 2906, 40027 (Netflix), 23286 (Hulu), 30103 (Zoom), 13445 (Webex), 44907, 59930, 62014, 62041 (Telegram), 11917 (WhatsApp), 13414 (X), 14413 (LinkedIn), 32590 (Valve), 6507 (Riot), 57976 (Blizzard), 22697 (Roblox), 19679 (Dropbox), 14907 (Wikimedia) | Kept: several sources name the holder |
| 46489 | Kept. It is Twitch, and also Amazon IVS, so the label holds and the application may not |
| 36040, 43515 | Removed. Google's caches serve YouTube and Google Play, and nothing showed that 43515 serves only video |
| 32934, 63293 | Removed. They serve all of Meta's products, with messaging and calls |
| 55095 | Removed. It is Netflix's corporate network |
| 8403 (Spotify), 40428 (Pandora) | Removed. One source says that 8403 has no holder, and none named that of 40428 |
