# Completeness by proof

## The problem

Up to 0.4.0 an interval was complete unless one of many heuristics in the tap objected. Each forgotten case was a wrong bill, and each pass of
testing found about as many as the previous one had fixed: 53 of 123 known issues were wrong answers without a mark. The taps also kept signed
marks, which they had to retract with exactly the same times, across restarts, takeovers and withdrawals.

Now a batch states which messages it has (`MessageRange`) and what its decoder assumed. One pure function (`splitpath-proof`) turns that and the
operator's declarations into marks. Only the coordinator evaluates it, for each version anew, so nothing is retracted.

## The size of the input

| Option | Result |
|---|---|
| Evaluate all ranges of a link | 288 or more ranges per stream and day. The cost grows with history |
| Ranges in the hours' versions, open ends in a blob | The first plan. A range belongs to an export hour that may be unpublished, or have no records, so it needs a second store anyway. A declaration would read every version of its time. A backup has no blobs, so a restore would forget the open ends |
| **Join ranges into runs, and keep the single ranges in the archive** | Chosen. A healthy stream is one run at any age. Assumptions are sets of intervals. Single ranges are read only for a withdrawal, or for input that overlaps a run in both time and numbers, and only for those days |

The proofs and the ranges are documents, so every node and every backup has them, and retention does not touch them. The control state has
one number per link, a batch count per stream, and at most 16 ranges of stale hours per link. Above 2,048 runs, the oldest gaps become permanent
marks. A property test shows that this changes no mark.

## Keeping versions and proofs consistent

- A publication first commits a checkpoint of the proofs, and uses only its marks. The same command records which closed hours it makes stale. A new leader
  therefore needs no scan of the archive. `derived_marks.rs` then gives versions to the stale hours. It knows nothing of ranges, so
  interface counters can be a second source.
- The proofs read only planned batches, whose late records are already queued. An hour with queued late records, or a pending withdrawal, keeps its marks
  until its correction. Otherwise a file that fills a gap would make a complete version without its records, and a second one with them.
- The floor advances only after a checkpoint. If a batch is unavailable for 30 s, it advances anyway, and that batch leaves a gap.
- A version stores the marks as `loss_marks`, so no reader changed. A section lists those that the coordinator added, and `read_content` takes them out again.
- Checkpoints for input that keeps changing published hours are spaced like corrections.

## Where the code departs from the Python model

| The model | What was wrong with it here | Now |
|---|---|---|
| Every open end marks | One record with a wrong start would keep days of a healthy live link partial, and lift them interval by interval | An end marks only once it is behind the watermark |
| Replace the withdrawn ranges by the resent ones | The tap compares records, so it cannot say exactly which messages are resent. One message too many leaves an open end for ever | Withdrawn messages are missing until later ranges have their numbers. A run with only withdrawn records is removed |
| A repeated message gives no range | The same | Saved ranges are subtracted from a resent one |
| One numbering per stream | A backfill from a router's second destination has the same records under other numbers | Such a copy covers the gaps in its time |
| A declared stream is marked up to its first message | That marks the first interval of every healthy link | It is marked only if it starts later than the link, or later than its date and its records' age |
| Joining across any silence is safe | A restart can reach the old number before the middle file arrives | A run keeps its longest silence, and an overlap marks that far |

## Wrong guesses

- I expected the planner to see every batch soon. It commits a plan only for records, so the template of a router that returned from idleness
  lifted nothing. `test_silent_stream_makes_version_1_partial_and_its_return_version_2_complete` showed that. A link with runs now gets a plan when the watermark advances.
- I expected rows of nfdump that replace a socket to leave the export silent. After `--until` they do not: its last message is the link's last one.
- I expected the old marks to be harmless beside the proof. A tap's own silence marks stayed after `exporters retire`, so the printed command settled nothing.
  From cluster version 5 on, a tap adds them only for nfdump's rows.
- I expected an assumption to have few values. pmacct, replaying an old capture, stated another export delay in almost every message, and each became an entry of the
  proof and of `status`. A stream now keeps 8 values of a minimum, and a link 1,024 entries.

## Costs that remain

- A checkpoint stores the whole proof of each changed link, about 45 bytes per open gap (an estimate). That is hourly for a live link, so a link at the limit adds about 90 kB an hour to the archive.
- The ranges of a day are stored for all links together, so a withdrawal reads those of other links too. That grows with the links, and the
  checkpoint with the open gaps up to their limit. Neither grows with history. A document per link and day was rejected, since the catalog would.
- A first version that is published while late records of its hour wait for their correction has the proof's marks with those records. It has the note of late records, as for CSV.
