# Shedding classification

## Problem
When nodes lack CPU, counting must go on and the report must still appear. Labels must not depend on timing in any other
case, and a result must stay a function of the plan, so that another owner can repeat it.

## Design
The coordinator marks a step as shed in the plan. An owner that decided for itself would make a repeated step differ from
the first. The signal is the time that owners have *computed* since the slice became ready. Wall time alone would turn a
ten-minute outage into overload labels.

Only rule matching is shed. The join still runs, because a flow must have one label and be counted once. With the
generator's rules, matching is a small part of a node's work, so shedding gains almost nothing there and the backlog
waits on disk. It helps when rules are the cost.

## Making rules costly
Rules with a literal are too fast to saturate anything ([rule-matching.md](rule-matching.md)). The script adds patterns
without one, which overflow the lazy DFA: 300 cost 85 µs per flow, 510 cost 350 µs, and 900 about 900 µs. This found that
600 such patterns took 2 GB per node, for capture slots that nothing read. Without them, 900 take about 200 MiB.

## Planned spans cannot be shed
The first version limited a span to 512 bytes per owner and millisecond of the maximum lag, and assumed that rules never run
slower. With these rules, three owners together process 70 bytes per millisecond. After one shed span had finished quickly, the planner put all slices
that were not yet overdue into one unshed span. That span was still open, so the cluster also looked idle, and started
the restoring correction in the middle of the overload.

Owners now report the rate of their unshed steps, and a span holds what the slowest classifies in an eighth of the lag.

Three nodes on one core, 4 taps in real time, 510 costly rules, one run each:

| load | maximum lag | report after the last watermark | shed bytes | node CPU until then | peak memory |
|---|---|---|---|---|---|
| 2.6 times, 6 min | never shed | 681 s | 0 | 932 s | 181 MiB |
| | 60 s, fixed span size | 219 s | 51% | 492 s | 250 MiB |
| | 60 s, measured span size (kept) | 133 s | 59% | 398 s | 137 MiB |
| 1.9 times, 15 min | never shed | 916 s | 0 | 1,708 s | 156 MiB |
| | 10 min (default) | 671 s | 18% | 1,466 s | 162 MiB |

The load is the CPU time of the run that never sheds, divided by the length of the trace. Without shedding, the delay
grows with the duration of the overload. With it, the delay is the maximum lag plus the two spans that are already planned.
A span is at least one slice, which took 80 s in the first three runs.

The restoring correction classifies everything since its checkpoint again: 888 s after the third run. So shedding does not
save CPU in total. It moves the work to a time when CPU is free, and repeats some.
