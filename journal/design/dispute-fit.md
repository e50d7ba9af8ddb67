# Fitting a dispute's causes on imperfect samples

[disputes.md](disputes.md) has the causes and their order. This is about the fit.

## Problem

0.4.0 stated causes that did not exist. A peer who is shown one wrong cause stops trusting the others.

| input | 0.4.0 said | true |
|---|---|---|
| one day, the peer 3% higher, one of its samples 100 times too high | a shift of 720 min, and missing intervals | no cause |
| one week, one sample 10,000 times too high | a shift of 305 min | no cause |
| 8 hours of constant traffic, one spike 3 intervals from either end, on either side | a shift of 15 min | no cause |
| 26 intervals, of which 14 of ours lack a tenth and are marked partial | 68 bytes of framing | 18 |
| 3 intervals, 2 of them partial | framing | too little to say |

The error of an alignment was the sum of absolute differences, at the scale that makes both sums equal. One spike dominates that sum and that
scale. A shift also changes which samples overlap, so the best shift was the one that moved the spike out. Framing used a median, but over partial
intervals too, and over any number of them.

## Options for the alignment

Only the last was built. The others were rejected on the cases named, by reasoning.

| option | why not |
|---|---|
| Remove outliers first | Needs a threshold for "impossible", and a real burst is the best evidence of a shift |
| The median error, or a trimmed mean | Blind where the only structure is a short burst or a step in flat traffic |
| The mean relative error of each direction | An almost idle direction has a relative error near 1 under every shift, and hides the 10% that a shift must gain |
| Bound each interval's error | Needed, but not enough. In constant traffic the spike is the *only* error, however small its bound, so removing it still wins |
| Charge a shift the unshifted error of the samples that it drops | A true shift of 14 h in a day's file drops 58% of them, so the ranking would favour small shifts |
| **Bound the error, and compare with no shift on the samples that the shift keeps** | Chosen |

The scale is the median ratio of the intervals' sums. An interval's error is at most the peer's median sum. A candidate is accepted only if it beats
no shift by a tenth on those intervals whose two samples it uses too. A spike is then in both terms or in neither.

## Framing and the factor

Partial intervals are left out of every fit, and intervals with bytes that have no packet count out of that of framing. Both errors that decide between
framing and a factor are medians. Framing and the factor now need the 12 intervals that a shift always needed, and a note says if there are fewer.
A swap of the directions has no minimum: it is no cause, and without it every sample of a short file would differ.

What our partial intervals lack stays in the unexplained rest. Counting them as missing would attribute *any* excess of the peer there to our loss.

## Result

All five inputs give the true answer, and shifts of 5 and -60 min are still found beside a spike of 10,000 times: `test_dispute_spike.py` and
`test_dispute_fit.py` in `faults/planning`.
