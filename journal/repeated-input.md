# Repeated input: the ledger

The first sections describe 0.2.0, whose sampling is gone. "Asking the log" describes 0.3.0.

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
`docs/input.md` states what that misses. The design proposed the smallest digests per interval. Because the new file is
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
