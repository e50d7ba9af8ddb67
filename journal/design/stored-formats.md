# Stored formats and upgrades

## Problem
In commit a523f5e the runtime structs were the stored formats, and readers accepted one version. A report's digest was
computed by encoding its header again, so one new counter in `SourceQuality` would have changed every published digest.
The next release added nine, and changed most of the control state.

## The Raft log
A voter's file holds a snapshot and up to about 1,300 later commands, and no commit index. Voters stop at different
positions, and their last entries may never have been committed.

| option | result |
|---|---|
| Each voter replays its log at start, and writes a converted snapshot | It would commit entries that a new leader may overwrite. Rejected on paper |
| Turn the last entry into the converted state, and the others into blanks | Two voters then hold different entries under one log id. Rejected on paper |
| Convert each command, and apply it with the new code | The least code, but every later change of semantics could alter an old log's result. Rejected on paper |
| Keep the entries, and let the first leader replay the committed ones and commit the result | Chosen |

Raft decides what is committed, as after any restart. The converted state travels as bytes, so two releases with
different conversions cannot diverge either.

The price is a frozen copy of the old state machine, in `splitpath-control/src/legacy`. It is shortened, without messages
and queries, so it was compared with the original inside the simulator of a523f5e: each command of 150 seeds, and two
earlier commands on the same state, which are mostly rejected. All 112,758 results were equal. Nine of those runs, which
together have every kind of command that occurred, are now a test.

## Segments and reports
The plan was to convert everything once at start, in one module. That fits only the Raft file and the indexes.
- Three days of log are over 1 TB per node at full load (computed). A rewrite would take hours and need free space, and the
  data expires anyway. So old segments are read in place. Rebuilding their indexes would read all of them, so the old index
  rows are converted instead; a test shows that both ways give the same file.
- Digests cover the bytes of a publication, so it can only be converted as it is read.
- Version 1 of an empty hour is never stored, but later versions cite its digest. It keeps the old encoding for good.
- "Has this hour changed?" compared section digests, and would have given each recomputed old hour a needless version.
  The new counters are now also encoded in the old format for that comparison.

Each crate that owns a format therefore has its own `legacy` module. One shared module would have needed the private types
of all of them, and they would have needed it in turn.

## The cluster version
Raising it automatically once all nodes are upgraded was the first idea. It would refuse the taps on hosts that are not
upgraded yet, and end the possibility of a rollback without notice. So an operator raises it.

The handshake uses ALPN. It costs no round trip, and tells a523f5e, which offers no name, from a network fault. A new frame
version could not: that release closes the connection without a message. The refusal is a transient error on purpose,
because a live tap that exits loses datagrams.

No release with cluster version 3 exists, so the rolling test builds the same code with the feature
`next-cluster-version`. That tests the negotiation, the raise and the refusals, and no difference in semantics.

## Detecting a change
| option | finding |
|---|---|
| Example values | They miss new variants, and types that nobody adds an example for. Used only for the custom encoders |
| serde-reflection 0.6 | From its source: it needs every root type and nested enum listed, and keys types by name, so `Range<u16>` and `Range<u64>` collide. Most wire types here are private |
| Parse the source code with `syn` | Chosen. It finds about 500 types in under a second, and an unlisted type falls under the cluster version |

The digests of the released formats were computed on the source of a523f5e. On its first run the test showed that the
spool's entries had changed under version 1.

## Mistakes
The first samples had no Raft snapshot: the command that was repeated 1,030 times to force one never reached the log. The
second had no index files, because no node had restarted. Both showed only in a listing of the files' contents.

## The first rolling upgrade, 0.2.0 to 0.3.0
Most of the control state and many requests gained fields, and postcard has no optional ones.

| option | result |
|---|---|
| Freeze a copy of the state machine and of every changed request, as for 0.1.0 | That copy has 2,300 lines, and this one would also have to run live, beside old nodes. Rejected on paper |
| Append new fields after a message's end, where 0.2.0 ignores them | Works only for the outermost struct. Rejected on paper |
| Mark a field `since_v3`, and let the encoder leave it out | Chosen. One type, and 40 lines |

serde gives a field no context, so the version travels in a thread-local. A request is now encoded after its connection's
handshake, which is the first moment at which the version is known. A new leader can lag behind a committed raise of the
version and would then drop new fields from a command, so below the newest version it first confirms its state.

The test with the feature `next-cluster-version` could not see any of this, since both builds had the same types. It now
builds 0.2.0 from the git history.
