# The model test of input

## Problem

Each round of testing found new inputs that gave a measured interval with wrong bytes, and each fix was a special case with its own
test. The simulator did not find them: its routers lose nothing, and its expected bytes come from the records that it encodes. The
coverage function claims that a measured interval is exact for any delivery, so that claim needs a generator with ground truth.

## Design

Simulated routers meter packets and encode IPFIX and NetFlow v9. The truth is the sum of the packets. [docs/internals/testing.md](../../docs/internals/testing.md#input-model)
lists the faults and the checks.

| level | time per seed | 10,000 seeds | result |
|---|---|---|---|
| real sources, taps and three nodes | 12 s | 33 CPU-hours | kept as `--real-nodes` |
| real sources, decoder and coverage function; batches in memory | 50 ms | 9 CPU-minutes | the default |
| decoder alone | not built | | lacks spools, standbys and the comparison of files, where many failures were |

Before the coverage function, both levels gave the same verdicts on seeds 0 to 7. That comparison was not repeated afterwards.

## Results

| code | exporters | seeds | with a wrong measured interval | other failures |
|---|---|---|---|---|
| before the coverage function | declared | 600 | 228 (38%) | not counted |
| before the coverage function | undeclared | 500 | 81 (16%) | 35 |
| with it, and with assumptions | declared | 1,000 | 8 | not counted |
| with the fixes below (36132bb7) | declared | 10,000 new | 20 (0.2%) | 825 |
| the same | undeclared | 4,000 new | 67 (1.7%) | 307 |
| [with more rules](../bugs/input/model-seeds.md), and without the taps' gap marks | declared | 10,000 new | 9 | 139 |
| with the rule for those seeds | declared | the same | 3 | 139 |
| the same | undeclared | 2,000 new | 29 (1.5%) | 46 |
| the same code, with later fixes | declared | 10,000 new | 0 | 111 |
| [with the rules for resent series](running-totals-in-files.md#false-refusals-of-a-complete-series) | declared | 10,000 new | 4 | 4 |
| with [all rules](../bugs/input/model-seeds.md#a-later-search) | declared | 10,000 new | 4 | 6 |
| the same | undeclared | 4,000 | 47 (1.2%) | 59 |
| with the rules for those seeds | declared | the same 10,000 | 1 | 2 |
| the same | declared | 4,000 new | 1 | 3 |
| the same | undeclared | the same 4,000 | 43 (1.1%) | 58 |
| [0.5.0](#the-run-for-050) | declared | 10,000 new | 1 | 5 |
| the same | undeclared | 4,000 new | 46 (1.2%) | 63 |

**The goal of 10,000 passing seeds is not met: 9,994 new ones pass.** Before the rules for resent series, 9,858 of 10,000 did. Of the rest, 99 have a false refusal, 27 a false mark, 7 a partial interval that
is not exact, and 10 marks that depend on the order. Four seeds pass with `--real-nodes`.

- The refusals (I3): the state of resent files skips an earlier file that is intact or has no records, and has one unknown time for all
  domains. It then lacks the totals that the next file continues. Seeds 400186, 400904 and 401987 were short examples.
- The wrong undeclared seeds: totals in delta elements that are not recognised, unlabelled copies of sampled or few records, a shared
  domain id, a rate that is announced late or changes, and a stream that starts late. A profile settles each.

The rest of this section describes 36132bb7, where 9,155 passed. The command prints a seed's first four failures, and the counts by kind come from those.

| failure | declared | undeclared | cause |
|---|---|---|---|
| a measured interval is wrong | 20 | 67 | Declared: 15 have a restart, 12 of them with the clock behind, and 15 have a withdrawal. Undeclared: 50 have only deltas, and 26 of those a restart with the clock behind, whose records land in measured intervals of the past. Not all were traced |
| a tap marks healthy input | 451 | 189 | The taps' own marks, which the function has not replaced. In a sample of 60, 43 had TCP or a pipe, whose stop is always a gap |
| healthy input is refused | 300 | 43 | Running totals in overlapping files, mostly after a withdrawal |
| the function marks healthy input, or it is partial and wrong | 34 | 58 | Among them, files of two exporters with one domain id, and unnamed files that overlap live input |
| the order changes a tap's mark, or the function's | 45, 3 | 23, 16 | of 817 and 439 seeds that are sent in two orders |

The blind spots are counted apart. A restart and a loss ended at the expected number in 4 declared seeds and 1 undeclared one. In the
4,000 undeclared seeds, a stream started late or never in 98, a rate was never announced in 83, and a shared domain id hid a loss in 13.
Two thirds of the seeds have faults, so these are no rates of real links.

Without one rule, this many passing declared seeds fail: open end 686, withdrawal 319, declared start 267, maximum age 162, gap 122,
declared order 63, cold 32, assumption 2 (214 undeclared), duplicate 1.

## The run for 0.5.0

Both kinds began at seed 5,000,000. The code lacked only the second query for a late row of a hot key, which precedes a refusal.

| declared seed | failure | input |
|---|---|---|
| 5007101 | a measured interval is wrong | a reboot with the clock 3 hours behind, a lost batch, a withdrawal and a crashed command. Not traced |
| 5002570 | a false `cold` | repeated starts in files, a crashed command and a withdrawal |
| 5003718 | a false `overlap` | a shared domain id, a wrap, and text after a withdrawal. Not traced |
| 5007559 | a tap's false mark | piped runs with repeated starts |
| 5002836, 5009386 | the order changes a mark | not traced |

6 further seeds have a restart at the expected number. Each rule is needed: without it, this many passing declared seeds fail: gap 1,808, maximum age 875, open end 825, withdrawal 524,
declared start 287, cold 42, declared order 13, duplicate 5, clock behind 4. The rule for assumptions is needed by 211 undeclared seeds.

Of the undeclared seeds, 46 have a wrong interval, 34 a false refusal, 17 a false mark, 12 marks that depend on the order, and 6 healthy input that is not exact; some have two of these.
The 46 were classified only by their features: 27 have a withdrawal, 20 a failed router, 10 a clock behind, 9 totals in delta elements, 8 a shared domain id, 7 a rate change, and 6 unlabelled copies.
That fits the [causes traced earlier](../bugs/input/model-seeds.md#undeclared-seeds). Counted apart are the blind spots: an unannounced rate in 96 seeds, a late or missing stream in 86, a shared domain id in 16, and a restart at the expected number in 2.

Real exporters: the 20 cases of `faults/formats/test_real_probes.py` give only measured intervals for softflowd without a declaration, and for pmacct with one (`export_delay`, since it replays a capture).
`bench --input ipfix --preset carrier --taps 1 --nodes 2 --rate 1000 --duration 90s --seed 977` was exact, and had no partial interval, with each of the three exporter styles.

## What it found and was fixed

- A declared stream's first message was tolerated up to the age of its records after the start date. Earlier ones can be lost.
- An overlap was marked only by the earlier run's silence. A clock that is set later puts the missing time into the later run.
- A withdrawal forgot a whole run that a gap had separated from its stream, so its messages were not expected again.
- A flow's last delta without its predecessor was stretched to the active timeout, and a total after a gap was spread over the unread
  one's time. Both moved bytes between measured intervals.
- A declared sampling rate was still marked as presumed.

## Wrong guesses

- That the old marks of taps could stay beside the function at no cost. They are over half of the failures.
- That the mark of an interrupted stream could simply be deleted. `connection_that_a_stop_interrupts_counts_as_a_gap` requires it
  while no further message comes, so it must be lifted by the next stream instead.
- Many early failures were the model's: v9 options with the wrong scope, and declarations that began after an unusual numbering.

## The older simulator

Its routers are undeclared, and 21 of its 100 seeds failed on the function's marks. Declaring them was not tried: a declaration that a
fault delays gives a version 2, which its checks forbid. It now reads which marks are derived. All other marks are checked as before,
and an interval with only a derived mark must be exact. A derived mark needs one of four causes in `status`. A fifth, a gap in live
input that had lost no record, was [a bug](../bugs/input/model-seeds.md#a-false-gap-after-two-clock-steps).
