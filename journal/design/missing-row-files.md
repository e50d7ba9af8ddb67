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
