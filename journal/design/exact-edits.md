# Exact edits of profiles and links

**Problem.** Profiles are stored as one map for each period. Every edit replaced that map, or a whole profile, to the end of time. Five bugs (OP5, OP7 to OP9, OP15) lost or changed values that the command did not name.

**Dates.** The stored format stays. `edit_timeline` edits each period, and then restores each key that a scheduled change has set. A timeline for each key would be simpler, but taps of 0.5.0 read
the present format, and snapshots of spools hold it.

**A part of a profile.** `--exporter A/2` must leave `A/1` alone, although one profile has `domains = [1, 2]`.

| Option | Result |
|---|---|
| Split the profile | With two addresses, each half then demands all domains, which marks healthy input. The operator's links file would conflict with the halves for ever |
| Refuse | `status` prints such commands, and `detect` writes such profiles |
| Add a narrower copy that takes precedence (chosen) | The original still says which domains must send, and an unchanged file still applies. 0.5.0 takes both for a tie, so this needs cluster version 6 |

Copies are closed under intersection, so each stream has one most specific profile. A seeded property test compares random edits with a table of streams.
A merged file reaches a copy in each key that still equals the original's.

**Old exports.** A file names the version and the time of its export. It is refused if it gives a value the one that it had then, and the present one differs. Refusing every file of an older version
was simpler, but a tap's activation of a link adds a version, and an operator edits one file several times.
