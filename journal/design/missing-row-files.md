# Missing files of nfdump

## Problem

Rows have no sequence numbers. 0.4.0 marked a gap only if the last number of a name skipped a step, so names with a UTC offset or
seconds, names without digits, a series of two files, and a missing file beside an empty one all gave complete intervals (V6, N457).

## Options

| option | outcome |
|---|---|
| parse more name formats | each other format stays a wrong bill |
| a message range for each file, proven by the coordinator | an empty output has no time, and the step between names is known only from the whole series. Not built |
| **a silence is a gap unless names or a declared period explain it; the tap decides** | an unknown format gives a mark. Each number of a name is tried as the one that varies |

## Cost

A declaration lifts past marks with the link's next file, not at once. `received` places a row in its period, because its end can
precede the rotation by the idle timeout. Without a declaration, a series that lacks exactly every second file looks complete.

## Which time an input explains

In 0.5.0 six kinds of input explained more time than they had, and so hid a missing file ([TF1 to TF6](../bugs/nfdump/tf1-unnoticed-missing-files.md)).
The rule is now that any input explains only its own time, and only until it is withdrawn.

| input | its time |
|---|---|
| a file with rows | that of the bulk of its rows. Up to a fifth at either end is left out if a silence of over 5 minutes, and over the span of the central three fifths, separates it, or if `received` shows that it precedes the rotation |
| a file without rows | that of the file whose name it continued at its delivery. A late one counts for each listed gap that encloses its name |
| CSV and live input | each end of a gap separately, if it has records there |
| files before or beyond the list | up to 2,048 ranges, instead of their hull |
| a withdrawn file | it still explains the time outside the withdrawal. Inside, the gaps are found again without it, and mark the intervals that another file has refilled |

| rejected option | why (from reasoning; none was built) |
|---|---|
| delete withdrawn files from the list | the gap's marks then reach intact intervals outside the withdrawal |
| mark every withdrawn file that is not sent again | a stray file of another link would block the bill after its withdrawal |
| fixed percentiles of the ends | a burst shrinks a healthy file to seconds, and names without numbers then give a mark |
| only `received` | the default CSV lacks it, and an exporter that exports once per file leaves a silence in it |
| deliver idle files only within some hours | an operator who sends one on the next morning could not lift its mark |

The histogram has at most 256 buckets per exporter, because a piped run never empties it. Two things stay ambiguous: a router that has no
file outside the withdrawn range looks like one of another link, and the time of unlisted files is not kept by exporter.
