# The cluster's clock, and files beside a live tap

## The bound on watermarks

A watermark never decreases, so a mistyped `--until` or a host whose clock was 400 days ahead made all later records late.

| option | outcome |
|---|---|
| the tap's own clock | does not cover a wrong clock on the tap's host |
| the leader's clock, or a time in Raft | one wrong host moves it, and a time in Raft needs periodic entries |
| nodes refuse a batch with a future watermark | a batch never changes, so the tap would retry it for ever |
| **the tap reads the median of up to five nodes' clocks, and limits its own watermark** | no effect on saving |

The bound is in the sender, so it covers every source. Two nodes that agree within 500 ms are enough, so a paused node
does not delay a start. Holding the watermark of a tap with a wrong clock was rejected: its spool keeps the wrong times,
so it would still hold after the clock is corrected. It uses the cluster's clock minus `--max-delay` instead. A clock
that is ahead by less than `--max-delay` is not detected, and at worst makes records late.

The retention floor needs no clock of its own, because it stays behind the highest watermark.

## Supplements

A file command used to fence the live tap of its link. A second tap name would have split the link in every report, and
passing the file to the live process would work only on its host. A tap may instead have a second open stream, which moves no
watermark without `--until`. A crashed live stream must still be sealed, or its last batches are never read, so the
command first waits up to 3 s for the writer's next heartbeat at an eligible node. Either wrong verdict is safe.

## The watermark of a watched directory

Any file younger than 2 s held the watermark, for ever if files came every second. Ignoring young files would make a
backlog that was just copied late. A listing therefore counts once all files that it saw have reached that age and are
queued. During a backlog, the watermark is the earliest unread start, so the nodes can expire the log meanwhile.
