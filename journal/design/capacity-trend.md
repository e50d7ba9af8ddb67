# Capacity trend

## Problem

Planners need the date when a link reaches 80%, with an honest range. Some links grow by a factor each year, and others by an
amount.

## Options

Each cell is 1,000 simulated histories with 40% growth a year and triangular noise of up to 2.5% in each week's rate. The true
date is a year after the history. It shows the median error of the date in days, and how often the range contained the true one.

| model | exponential, 12 weeks | exponential, 52 weeks | linear, 12 weeks | linear, 52 weeks |
|---|---|---|---|---|
| always linear | 82 (77%) | 158 (0%) | 31 (94%) | 4 (99%) |
| always exponential | 35 (96%) | 6 (99%) | 71 (74%) | 136 (0%) |
| the likelier one; bounds of all plausible ones | 56 (98%) | 6 (99%) | 46 (97%) | 4 (99%) |
| exponential while plausible; the same bounds (chosen) | 35 (98%) | 6 (99%) | 71 (97%) | 4 (99%) |

A single model is confidently wrong with a year of the other kind of growth. The third option was built first. With the demo's
12 exponential weeks, it chose a line for two of four links, and put one date four months late. The last two options are equally
accurate on average, and the chosen one errs early, which costs less than a congested link.

The bounds widen with the autocorrelation of the residuals, since seasons make weeks deviate together. That was not measured on
seasonal data. A seasonal model would need two years of history, which a new cluster lacks.
