# Checking flows against interface counters

**Problem.** No sequence number shows a meter that has failed while its router still sends templates (K7), a silent line card behind
nfdump (N321), a missing address family, or a sampling rate that is never announced. Each gave a complete statement with half the
bytes or fewer. Only a second measurement can find them, and every router has one.

## Where the samples are kept

| option | for | against |
|---|---|---|
| In batch headers, like message ranges | Saved on two nodes, with no new request | An import would need a stream of its own, and would fence or wait for the tap. Samples would expire with the log, but a correction at any age must decide the marks again |
| One document per link and hour | Simple | 876,000 keys a year for 100 links, in every node's catalog, and a Raft entry for each |
| Compared at query time | No new version | `--as-of` would not reproduce a statement, and the feed would not show that an hour has become partial |
| **A section of the hour's version** | Reproducible. A correction finds the samples in the version that it follows. No key or Raft entry is added | Each import of a published hour rewrites its version, so a month of 24 links in 24 files stores that month 24 more times |

Until their hour is published, polled samples are only in the leader's memory, and the tap repeats them every 10 s. They are not
saved data: their loss makes an interval unchecked, which the statement says. Imported samples of unpublished hours are in one document.

All versions are built in `PublicationDraft::add_changed_hours`, so the check is there and not in the four publication paths. An
`HourContent` never has these marks: `read_content` removes them, and each version decides them again.

A wrong guess: that the marks could simply be added to `source_quality`. A version stores a mark of the proof only for an interval
without another one. Lifting a counter's mark would then have lost the proof's, so the counter's mark yields instead.

## Polling

Polling every minute and interpolating needs a rule for missed polls, and a burst in a long gap would be a false mismatch. Two polls,
3 s before and after each boundary, need none: the interpolation spans 6 s, and a missed poll leaves the intervals unchecked. They also
enclose the interval, which the proof of an outage needs.

`async-snmp` 0.18 and `snmp2` 0.5 both have v3 without OpenSSL. Only the first was tried. It worked with Debian's snmpd 5.9.3, in v2c and in v3.

## What may differ

- **Framing.** `dispute` fits it over a month. An hour has 12 samples, and a free fit would explain a real loss: 30 bytes on packets of
  700 are 4.3%. With the router's packet counters, the difference of the mean packet sizes gives it, and a loss does not change that.
  An imported file has no packet counts, so there a loss of up to about 7% can pass.
- **Sampling.** The cluster does not know the rate, but each flow has at least one sampled packet, so the flow count bounds the error.
  A link with only reply halves starts no flow, so 65,536 packets count as a sample too, and sampling never explains more than half.
  It vanishes on a busy link.
- **Long records.** The bound "all bytes within one timeout of the window's edges" is 20% of 10 minutes for a timeout of 60 s, which
  would hide everything. Spreading is a moving average, so it moves nothing at a steady rate. The allowance is therefore the variation of the counters nearby.

## The delay in real time

`faults/measure_counter_alarm.py`, with Debian's snmpd, 13 live taps at `--max-delay 120s`, and 10 flows a second on each link. One run of 47 minutes on an overloaded machine.
The table has the seconds from the start of the fault to the alarm, which was read every 10 s. The healthy link had none.

| the fault begins at minute | 50 | 52.5 | 55 | 57.5 | 0 | 12.5 |
|---|---|---|---|---|---|---|
| 30% of the flows are missing, as for an address family | 515 | 605 | 455 | 905 | 755 | 635 |
| an unannounced rate of 1 in 10 | 515 | 365 | 455 | 305 | 515 | 365 |

The worst case is the limit below: half an interval before the boundary stays within the hour's tolerance, and the next hour needs two intervals.
That alarm came 600 s after the first faulty interval was counted.

## Limits

- The 10-minute rule does not span two hours, so that a version depends only on its hour. A loss of 15% from minute 55 to minute 5 passes.
- An idle link whose counters have only LACP or LLDP frames is a mismatch, because the tolerance has no absolute minimum.
