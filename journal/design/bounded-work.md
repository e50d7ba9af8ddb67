# Bounded responses and memory

## Problem

Chunks were sized by stored bytes and record count. 500,000 long names compress so well that one response exceeded the message
limit, and the owner retried it for ever. Separately, each slow HTTP reader kept its whole response, so 60 readers took 4 GiB.

The alternatives below were rejected by argument; none was built or measured.

## Pages

A chunk ends at an upper bound of its decoded size, which the block headers give without decoding. A response covers a prefix of the
requested partitions. Paging by an offset into the chunk would tie the owner to one holder, since another may end the chunk at a
different batch. A request for the remaining partitions is an ordinary request, which any holder can answer.

## The memory budget

| option | result |
|---|---|
| One pool, from which every activity reserves | An owner that waits for memory holds the memory that others wait for. |
| A correction waits until it fits | It may never fit. |
| **Fixed shares; an owner that exceeds its share halves its partitions** | It repeats the steps since the last checkpoint for each part, but always makes progress. |

The limit may double again only after a later checkpoint. State grows during a replay, so an owner that doubled after a small
first step would exceed its share at the same later step each time.

## HTTP responses

| option | result |
|---|---|
| Render into a bounded channel | A slow reader holds a thread and the report, and the ETag needs a second rendering. |
| Spool to a temporary file | Fails on a full disk, and uses memory on tmpfs. |
| **Compress 64 KiB pieces with LZ4 while rendering** | One pass gives the ETag and the length. A reader holds only the compressed pieces. |

With 100 readers that never read a week of 5-minute rates, the node stayed below 1,536 MiB for 40 s. Tables and workbooks are still
rendered whole, outside the budget, and their peak was not measured.
