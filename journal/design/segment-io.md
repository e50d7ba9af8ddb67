# Buffered, direct or recycled segments

## Problem
Every flow is written to two disks and read back from one. The design's roofline put a buffered append with
`fdatasync` at 4 to 5 ns a byte. At 40 bytes a flow and two copies that is 320 to 400 ns, about half of the CPU
budget of a flow. It suggested preallocated or recycled segments, at 0.2 to 0.35 ns a byte.

## Options
`experiments/segment-io` appends and syncs one file, and reads it back in 256 KiB calls. The figures are the calling
thread's CPU in ns a byte, three runs each, on a shared 32-core VM with ext4 on a virtio disk.

| write path | 32 KiB appends | 128 KiB | 1 MiB | read back |
|---|---|---|---|---|
| buffered, growing file | 3.82, 9.54, 5.69 | 1.44, 1.45, 1.38 | 0.61, 0.54, 0.59 | 0.05-0.13 |
| buffered, `fallocate` | 3.42, 6.91, 4.31 | 5.06, 1.03, 1.16 | 4.38, 0.34, 4.26 | 0.05-0.10 |
| buffered, recycled | 1.97, 7.50, 2.20 | 0.60, 0.69, 0.58 | 0.18, 0.24, 0.22 | 0.04-0.06 |
| **direct, growing file** | 3.67, 3.93, 4.04 | 0.81, 1.24, 0.92 | 0.18, 0.17, 0.13 | 0.15-0.24 |
| direct, `fallocate` | 3.07, 2.70, 2.98 | 1.21, 0.78, 0.64 | 0.19, 0.20, 0.14 | 0.15-0.24 |
| direct, recycled | 1.77, 1.75, 1.58 | 0.41, 1.07, 0.49 | 0.10, 0.10, 0.07 | 0.14-0.27 |

**A wrong guess.** The first version of the experiment ran its cases back to back. At 1 MiB it gave 2.43, 4.55 and 1.97
for the growing file and 0.32, 0.43 and 0.31 with `fallocate`, so one system call seemed to be the whole cure. With a
pause of 5 s before each case, the slow runs moved to `fallocate`. The second case had been reusing the page cache that
the first had just freed. The likely cause of the 4 ns is the first touch of guest memory that the host has to map; we
did not confirm it on the host. A growing log touches new memory until the page cache is full, so only direct I/O and
recycling avoid the cost.

The whole system, `splitpath replay --nodes 4` on the 20M-flow CSV trace, alternating, on the same busy machine. The
only difference is `min_direct_io_bytes`, which covers segments and blobs.

| | system CPU, s | user CPU, s |
|---|---|---|
| buffered | 21.2, 17.6, 13.7, 21.6 | 33.6, 33.4, 35.8, 33.2 |
| direct from 64 KiB | 5.5, 6.8, 7.0, 7.0 | 33.9, 33.3, 38.4, 39.0 |

## Decision
Reads and writes of 64 KiB or more use `O_DIRECT` on growing files. Smaller ones stay buffered.

- Recycling saves a fixed 40 to 80 µs a sync. A node at the carrier's peak syncs about 8 times a second, so that is
  under 0.1% of a core. It needs a pool of files, helps only once retention has begun to delete, and keeps expired
  subscriber addresses on disk until they are overwritten. Not built into the product.
- A direct write is padded to 4 KiB. That is 0.3% of a 600 KB batch, but would be 350 MB a day for the empty batches of
  an idle tap, and direct I/O gains nothing at 32 KiB. Hence the threshold.
- The cost: owners read each slice from the disk instead of from memory, at 0.2 instead of 0.06 ns a byte, and the disk
  needs that read bandwidth. `storage.min_direct_io_bytes` turns direct I/O off for a disk that lacks it.
- A side effect: a recovery scan reads the medium, so it cannot mistake pages that a failed `fdatasync` dropped for
  stored data.
