# The exact rules by which files are compared with saved input

The manual's page on [input files](../../docs/reference/input.md) gives the common cases. These are the complete rules, with their thresholds.

## CSV

In the evidence, a quote that is not closed before the next record is an ordinary character. If the first column is unknown, a row with an address that begins with `#` is invalid.

## Repeated input

| the file | effect |
|---|---|
| repeats saved records with other packet counts, neither of them 0 | refused, unless they were saved beside estimates |
| repeats saved records with other evidence, or with `inspected` false | refused |
| extends a last row that was saved | refused |
| drops [copies](../../docs/operating/links.md) that a live tap has counted, because earlier files chose the other meter | refused |
| is an IPFIX file with records without a sampling rate, whose domain and template are sampled at the live tap, or only in later files after a restart of the sequence numbers | refused. Send the files since the last announcement first, or give `--sampling-interval` |
| has running totals for a time of which a live tap has counted the flow | refused |

Sequence numbers can show that equal records are distinct. If an IPFIX file adjoins sent ones without a gap, in any order, and only one or
two of its records, at most a tenth, equal records of those files, they count too, except beside a running live tap.

A refusal fails a command, and names the `records withdraw` command that lets the file replace what is saved. That takes
back all of the link's records in those intervals, so send the other files of that time again too. `--allow-duplicates`
sends a refused file anyway, without the records that are known to be saved.

The command stops at the refused file, unless the only cause is that the ledger [cannot identify](../../docs/reference/input.md#past-retention) its records.
It then first sends the other files that need no template, option or flow of the refused one, and its watermark does not pass that.

A record has a tag of the record that it was cut from. At a chance of 1 in 65,534, a file's record that equals the part of a saved one up to an interval boundary has the same tag.
The file is then refused, unless the ledger lists the records of that time.

### Versions of saved input

A new record *replaces* a saved one that the file lacks if they differ only in their bytes or direction, only in their
`start`, or only by times that were rounded to seconds or minutes. So does a further copy of a saved record. A file is a version
in these cases:

| the file | example |
|---|---|
| replaces any record that ends within a second of the new one, unless its sequence numbers adjoin those of all saved input of its time | one counter was corrected |
| replaces one record, and repeats another that was saved with it | a part of a merged file was rounded to minutes |
| replaces records with 40% of its new ones, or replaces 40% of those that were saved together. If only the bytes differ, they must be at least 16 | the counters of a tunnel were scaled |
| has no new record that replaces none, or repeats or replaces all records that were saved together | one record of a tunnel was corrected |
| has only records with the keys and times of saved ones, and replaces any | single rows of a tunnel were corrected |
| has most of a sent file, and one new record for each other one | an address was corrected |

The times of a flow key with several records per second, such as a tunnel, often coincide. Its records therefore replace saved ones
only if the file has exactly one for each saved record with those times that it lacks. The first two cases ignore them, and the third
takes twice the share. **Do not append corrected rows of such a key to a file with new rows:** that is a rotated file with late records.

### Running totals

A [running total](../../docs/reference/ipfix.md#elements) counts as its increase since the flow's previous record, which can be
in an earlier file. A total that an earlier file has already reached adds nothing, so IPFIX files may overlap.

If a file with interim records is sent after a later one, the later records have been spread over its time. Their intervals
become partial. Withdraw them, and send the files again, oldest first.

The cluster stores the totals that a tap remembers, at up to 96 bytes each. That is in addition to the ledger's limit below.
If [`disk_budget_bytes`](../../docs/internals/storage.md#disk-budget) is set, the totals of all taps share half of it. Beyond that, a tap with more than an
equal share drops its oldest ones, and a flow that continues one of them makes its intervals partial.

### Templates and sampling rates

An IPFIX file that is sent late, or again, gets the templates and rates that earlier files announced before its sequence
numbers, in any domain. If its numbers begin at 0, its export time selects the rates. If a late file has a change that the files after it were counted without, their intervals become partial. So do
those of files that were counted without any rate after a gap in its sequence. Withdraw them, and send those files again. Messages that were counted as unsampled stay so when they are sent again, also for an added link.

### Live input

A live tap also leaves out the records that files have delivered. With `--stdin`, it leaves out those of its earlier runs
too. It cannot refuse input, so where a file would be refused, it saves the records and marks their intervals as partial.

The first running total of a flow that files have delivered in part counts as its increase over their records. It is an
estimate, because its packets are divided like its bytes.

Beside a running live tap, a command first waits for that tap's backlog, and then *reserves* the times of its files. If the
live tap receives a record that ends in those times, it waits until the command has committed what it has sent, usually for
1 to 5 s, and compares its batch with that. The command then compares its file again and continues. So each record counts once.
Past retention, a file is refused where the live tap has saved records, even if it did so after the command's start, and
wherever it has not acknowledged the reservation. The live tap marks its own records of such a reserved time as partial.

A command that is suspended or disconnected fails after 3 s if the live tap waits for it, and otherwise after 30 s. It
continues when it is run again.

Neither process waits for the other longer than 12 s, which the comparison of a very large file can exceed.
If both then save the same record, the command marks that interval as partial
before it exits. The live tap makes the same check, so an interrupted command leaves the mark too. It follows about 30 s after
the command was killed, or, if that tap has stopped as well, with the link's next `tap` or `taps retire`.

A file command leaves the watermark to a live tap that was paused, cut off or killed, until that tap has run again and was stopped in order. A tap that was silent for 3 s spools its input until the command has ended.

### Past retention

The ledger also has the digests of the last two million records of a larger file that was sent past retention, so the rotated file after it is accepted.

After a restore or a release of lost data, the ledger cannot tell which records of the unpublished hours survived, or of
earlier intervals that the loss has marked. Files of those times are refused past retention.

## Watermark

If a live tap's clock is so far ahead that its watermark would pass the cluster's clock, it uses the cluster's.

Records that start over an hour after all others of their file are *outliers* if they are at most a fifth of the file, or
lie in the future. They are counted in their own hour, with a warning, and move no watermark. Nor does a file that lies
wholly in the future.

A single pass still verifies the checksum of a compressed file first. The taps of `replay` run in its own process: in a single pass two for each core at a time, or 64 if their files are small.

## Conversion

A file that shares totals with an earlier one, and does not follow it in time, is refused. Files that cover the same time are taken for those of different links, and such a command is not checked for gaps.

## Speed

The binary trace is the fastest input, then plain CSV. A compressed file is decompressed twice.
CSV and flat JSON Lines are parsed with the vector instructions that the processor has. Rows with a separator or an escape
inside a value take a slower path. [performance.md](../../docs/reference/performance.md) compares CSV and the binary trace.

A file is compared by its *candidates*: the records that end at a time for which the link has saved records. The nodes
scan the log of that time, once for all waiting files, and return only digests of the records that resemble a candidate. A file is
parsed again only up to its last repeat. `scripts/measure_repeats.py` measures this cost.

This prints the CPU time of each stage for one file:

```sh
cargo run --release -p splitpath-source --example measure_input -- FILE
```
