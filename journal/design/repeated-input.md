# Repeated input: the ledger

The first sections describe 0.2.0, whose sampling is gone. "Asking the log" and "Whole records and candidates" describe 0.3.0.

## Problem

a523f5e identified a file by a digest of its bytes, in two lists in the source position: 128 files for commands, and 48
for a watched directory. A sorted, saved-again, repaired or merged file counted twice. So did a file sent by both
routes, and an `rsync` that copied 60 files again.

## What identifies a record

The directed flow key, `end` and `bytes`. `start` is left out because an interim record gets its start from the
exporter state, which differs when a file is read again. Direction and evidence are left out because options change them.
Running totals change `bytes` too, so an entry also keeps the digest of the file's bytes.

Counting each distinct record once is not enough: a file in which 4000 was corrected to 400 would add both values. Hence
the refusal of a file that has at least half of a sent file, lacks the rest, and has new records.

## Where it is stored

| option | outcome |
|---|---|
| the source position | every batch carries it, and it is limited to 1 MiB |
| the Raft state | every command copies it, and every client fetches it. A year has 105,120 files per tap |
| compare with the log on the nodes | exact, but only within retention, so a second mechanism is needed anyway |
| every digest, for ever | 8 bytes per record is 95 GB per day for one link at full load |
| **pages in blobs, listed in Raft; all digests of small and recent files, samples of the rest** | at most 48 pages of 2 MiB |

Finding one repeated record in a file of any size needs space for each record, so large and old files are sampled, and
`docs/reference/input.md` states what that misses. The design proposed the smallest digests per interval. Because the new file is
checked in full, the sample need not be consistent between files, and one digest per run of consecutive records is
cheaper (no heap) and finds every contiguous overlap of two runs. A fixed stride would see only one direction of a file
in which requests and replies alternate.

Batches and pages cannot be saved atomically. So a stream locks the ledger, and its position summarises the files since
the last commit. The seal of a stream that holds the lock hands that position to the next holder. The same lock orders
a watched directory, a command beside it, and withdrawals. A withdrawal changes no page: each entry has the number of
withdrawals before it, and only the pieces in later withdrawals are sent again.

Two mistakes:
- The sample of an interrupted file stayed in force after the file was completed, so a resumed command could refuse an
  overlap that it accepted without a crash. A complete entry now names the entries that it continues.
- A fixed bound per tap is not enough, since retention cannot free the ledger: with a small disk budget a node stayed
  full with an empty log. All ledgers now share a tenth of the capacity, and the oldest pages lose digests first.

## Measurements

`scripts/measure_repeats.py`, release build of 048df27, on a 32-core guest with a load average of 30 to 45.

With 105,120 files of 100 records behind it, a command with one file takes, from start to exit: 0.04 to 0.09 s for a new
file, 0.04 to 0.11 s for a repeated one, and 0.07 to 0.22 s for a late one. The target is 2 s.

Tap CPU-seconds for 4.9 million CSV records, as medians of five alternating runs, per round:

| input | a523f5e | 048df27 | difference |
|---|---|---|---|
| one file | 0.94, 1.00, 0.98 | 0.98, 1.06, 1.05 | 4 to 7% |
| six files, rotated by `end` | 0.98, 1.08, 1.29, 1.23 | 1.16, 1.09, 1.39, 1.43 | 1 to 19%, about 11% |

**The target of 5% is missed for rotated files, and not shown for one file.** The difference includes all other changes
to the tap between these commits, and single runs vary by 15%. One file pays for the digests. Rotated files overlap in
`start` by the export timeout, and that part is parsed once more, so that a file is refused before any of it is saved.

| further step | why it is not built |
|---|---|
| check while sending, and stop at the first repeat | free, but the records between two samples are saved before the refusal |
| hold the overlap's batches in the sender until the check ends | sound and nearly free, but a source must be able to discard batches |
| let the first pass read `end` too | only records that end within a sent file's time can repeat it, which leaves the idle timeout as the overlap. The next step; it changes every scanner |

In 240 seeds of the property test, 10,648 overlapping files were accepted and 2,223 refused. No record counted twice.
Its files have up to 6,000 records, so it does not test the sampling of large ones.

## Live input, rounded times and the ledger's size

- A backfill that overlapped what a live tap had saved counted twice. A live tap now commits a sample of up to 8,192 digests
  every five minutes. Copies with times rounded to seconds or minutes are refused. The CPU cost of both is not measured.
- The ledger's budget first followed the answering node's free space. One disk that was full for 40 s made that 0, and two taps
  forgot their files for good, and refused 17 new ones. The budget now follows only `disk_budget_bytes`, below 128 MiB per tap.
- A lock holder's commit restored references to lost blobs, so a tap that restarted at once failed again. The tap now removes
  them, which costs one more read of the state per commit. Next: remove them in `commit_content`, which needs no read.

## Asking the log

### Problem

A sample cannot prove that a record is new. Nine of 24 files that repeated live input counted twice, and so did extracts
of a large file, a spool after a file, and a corrected file after a partial withdrawal. After a restore, the ledger
listed files whose records were gone.

### Decision

Nodes return a digest of each saved piece that passes a filter on slice, end and key hash. The tap matches them as a
multiset (`files/matcher.rs`), and `files/repeats.rs` combines that with the ledger for the time past retention. Neither
does I/O. Above 4M pieces the range of key hashes narrows and the file is read again, so memory is bounded.

| question | options | choice |
|---|---|---|
| who compares | the tap sends digests to the holders; the holders send theirs | the holders: a multiset match needs all copies in one place, and they lie on several nodes |
| which slices | those of the file's starts; only pieces whose end occurs in the file | the ends. Rotated files overlap by the active timeout in start, but only by the idle timeout in end. The first pass now reads both times |
| live input past retention | a summary in Raft; the published counters; times in the position | the position: it needs no new command, so it also works at cluster version 2. The counters lag behind corrections |
| a spool after a file | filter each record; check each finished batch | the batch, and only if it shares a slice with a stream of files. Ordinary live input pays two range tests per batch |
| blocking on the cluster | a thread per source; an explicit state machine; an `async fn` that the source polls | the last (`files/task.rs`). The code stays sequential, and the single-threaded simulator can run it |

A loss of data, and a withdrawal that the bounded list has dropped, make older entries *doubtful*: within retention the
log decides, and past it the file is refused. The ledger has at most 12 pages and 32 withdrawals in the control state;
a test keeps it below 2,500 bytes through 400 files, withdrawals and repeated crashes.

### Wrong guesses

- **"Overlapping records of one key are repeats."** ICMP types, tunnels and LAG members overlap in healthy files. The rule
  holds only for running totals against live input.
- **"The same key and times with other bytes is a correction."** The differential tests have hot keys with several
  records per millisecond, and four cases were refused. Such pieces now count only if they, with the equal ones, are 90%
  of the file or of the saved pieces. The check for corrected files is thus a heuristic; the one for equal records is exact.
- **"A file's equal pieces show that similar ones are versions of it."** After a partial withdrawal its own pieces fill the
  90%, so 16 chance resemblances refused it (differential seed 111), while a correction of fewer records went unnoticed.
  The ledger's digests now decide. If a file that counts at those times shares a record with it, one changed piece is
  enough. If none does, half of its unmatched pieces must be changed. Without digests the earlier rule applies.
- **"One record with the key, end and bytes of a saved one proves an overlap."** With a hot key, most rotated files had
  one. Such records must now be an eighth of the file or of the saved pieces, with the equal ones.
- **"A file beside a live tap can wait for its watermark."** That takes up to `--max-delay`. It now waits only while the
  watermark advances faster than the clock, which means a backlog. A tap whose backlog *grows* is not detected.
- **"Past retention, refuse whatever overlaps a large file."** That refuses every second rotated file of a withdrawn day.
  Such a file keeps the digests of its last 2M records.
- **"It will be less code."** The same files had about 2,830 lines, and with the new ones they have 4,045. The sampling was
  about 500. The log query, the live check and the exporter state of resent files are new, and the ledger is still
  needed past retention.

### Cost

Two CSV files of 21M records, rotated by export time, with all but TCP records 15 s behind, on three nodes. `perf` samples of
the second file, one run on a busy Zen 5 guest. Parsing and block decoding share their functions with other work, so
their parts are estimates.

| CPU-seconds | total | comparison |
|---|---|---|
| tap | 8.5 | 0.35 to receive, sort and match; about 0.3 to parse the overlap |
| nodes | 11.0, of which about 5 correct 1.6M late pieces | about 0.45 |

That is 6% of the total, or 8% without the correction. A 32-bit key filter per bucket, with a bound on the end, cut the
look-ups from 0.73 to 0.16 s. Next: decode only the time columns of row groups that have no selected end.

The filter selects whole seconds of `end`. Late records that are spread over minutes therefore fetch all pieces of those
minutes: with 1% of them and a hot key, a watching tap needed 6 s for each file of 3 s. Next: send the key hashes of
sparse seconds with the filter.

## Whole records and candidates

An audit of b970687 found that the comparison above lost bytes, refused healthy files, and could not keep up with late
records. All measurements here are from a Zen 5 guest with 32 cores and a load average of 60 to 160.

### A piece does not identify its record

The log has pieces, and two records of one key can have an equal one. A live tap dropped that piece.

| option | outcome |
|---|---|
| require all pieces of the new record in the log | built first, and still used for old blocks. It fails if the new record *is* a piece of a saved one (300 to 600 s against 300 to 700 s, at one rate), if its pieces come from two records, or if the others are withdrawn |
| ask the ledger's digests | exact only for small files, and not for live input |
| refuse when a neighbouring piece has the same rate | refuses pings with times in whole seconds |
| **store a 16-bit tag of the record with each cut piece** | block version 4: 8 bytes for each piece of a cut record, and 4 per block |

The live check then failed once more: it compared digests, so two equal pieces exchanged their packets and evidence. The
builder now keeps its cut records whole, and files and live input share one matcher and one way to push the result.

### Versions

Shares of the whole file refused merged files, because their equal records counted as evidence. The evidence is now kept
per saved batch, which always belongs to one delivery, and equal records count only as proof that the file comes from that
delivery. Keys with two records within a second give no evidence singly. It remains a rule with a threshold: a record with
the key and times of a saved one and other bytes can be a correction or a late record, and the differential tests have
both. The threshold of 40% lies above 1/e, the largest chance of exactly one saved record at a given millisecond.

Wrong guess: "hot keys are never evidence". A file with only one key could then be corrected and counted twice.

### Late records

| option | outcome |
|---|---|
| keep the digests of what the tap has just sent | 4 bytes per record are 1.4 GB for 30 minutes at 200,000 records/s, and commands gain nothing. Not built |
| find the keys in a further pass | a pass costs a fifth of the tap. Not built |
| filter by key and second | 600 late records of a hot key select every second |
| **parse candidates in the first pass, and send a Bloom filter of key, and of key and end** | the tap's work follows the candidates. The nodes still scan those slices, so waiting files share one scan |

Forty watched files of 3 s, 21.5M records, 5% on hot keys, 1% up to 100 s late; one run each:

| build | result | tap, nodes in CPU-seconds |
|---|---|---|
| b970687, a file every 3 s | 20 files sent after 150 s | 29.5, 17.6 |
| 556566d, a file every 3 s | at most one file waits; exact | 3.7, 9.5 |
| 556566d, all files at once | 7 s; exact | 3.3, 1.6 |

`scripts/measure_repeats.py cpu` sends two files of 19M and 23M records beside their concatenation. The share is the
difference in CPU time, relative to one file, so it also has twice the noise of a run. Medians and ranges of five:

| scan of the log | 1% late | none late |
|---|---|---|
| one loop, 100 ns per saved record in cache misses | 33% (17 to 35) | |
| separate loops for hashes and probes | 16% (7 to 25), and 1% (-3 to 19) | 7% (4 to 16) |
| with prefetches: the probes fell from 0.25 to 0.1 s | 15% (3 to 21) | not measured: the disk filled |

The first row also had a fault of the script: files that are written in small parts are slower to read. In the profile of
the second row, the comparison's own functions take 0.55 s on the nodes and 0.25 s in the tap, or 8%. On an idle machine,
[the medians](../measurements/speed-comparison.md#rotated-files) are 4.7% with late records and 1.5% without. Next: hash eight keys at a time.

### Live taps follow the ledger

A live tap knew only the files before its start. It now long-polls a node for changes, and acknowledges the version in its
position. A command waits for that after its commit, and compares the live batches in between with its own. Holding the
live batches while the ledger is locked would need no mark, but would make saving wait for a file.

A killed command never makes that comparison, so the live tap makes it too, after each release of the lock. It seals a holder
that is silent for 30 s. Its position has the last checked version, and the number of batches that were saved before it last
found the ledger unlocked, so a restart continues the check. Saving pauses meanwhile; that is not measured, and only digests of
recent batches within the files' times are read. A failed check is retried within two minutes. If the live tap stops too, the
mark waits for its next run or the next command for that file. Provisional marks in the command's batches would cover that,
but live input can have any time, so every backfill would be published as partial first.

The position also lists the intervals with liftable marks, so that a withdrawn one is not retracted. Removing the
intervals from the coverage monitor was rejected: it forgets a silence that continues.

### Losses

- The restore of a 0.1.0 backup was never recorded: its commands preceded the converted state. That, and not the missing
  positions alone, was why it marked nothing and reused numbers.
- After a restore no batch header is left, so a stream that ever had a late block was marked from its first hour. A
  position with unread batches shows how far the stream had come, which bounds that by its largest lateness. Files of
  those intervals are still refused past retention, even if the late records were published: the control state lacks the
  totals of the published batches. The audit's `restore` scenario still reports one such file.
- Lifting these marks by a withdrawal was not built. They are stored as `max(1, marks)`, which cannot be undone.

### Size

The same files now have 5,645 lines, against a goal of 2,900. Each fault needed more knowledge, and none a smaller mechanism.

## A patch is a whole file

Seed 401 of the differential test sent an unchanged file of four records again after its withdrawal, and it was refused. A later,
larger file had one late record with the key and times of one of them, and that was all which it had saved in the slices read. It
thus looked like a patch. A patch must now be a file with no more records than the input replaces. The price: a patch that corrects
fewer than 16 records in each of several originals no longer stops one of those originals from being sent again.
