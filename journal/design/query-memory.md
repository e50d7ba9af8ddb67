# The memory and priority of queries

## Problem

With 24 clients that exported a month of 5-minute rates, a node with a budget of 1 GiB used up to 2.1 GiB, and saving slowed down.
Three queries and four renderings ran at once whatever the budget, on the threads for disk access.

## Options

| option | verdict |
|---|---|
| reserve each query's estimated memory | the row count is unknown until the hours are read |
| one queue for all queries | on a small node, a report over a year would delay every hourly report |
| a share of the budget that sets the number of large queries and their row limits | chosen |

A CSV file is now rendered in parts of 4,096 rows. The workbook library keeps every cell in memory. Its mode with constant memory
needs temporary files and writes by row, so a workbook that does not fit is refused instead. The bytes per row and cell are
estimates from the sizes of the types.

## Measurement

24 links, a budget of 1 GiB, and 24 clients that ask for 414,720 rows as CSV, JSON and xlsx, and for 69,120 rows as xlsx. The
machine was overloaded, so only the memory is comparable.

| build | peak of the node |
|---|---|
| 0.2.0, two runs | 1,465 and 1,582 MiB |
| with the share, one run; the large workbook is refused | 343 MiB |

The changes were not measured one by one.
