# Two-level routing of fetches

## Problem

Every owner fetches from every holder. At 1,000 nodes the first step opened a million connections at once, against a connect
timeout of 3 s. In 90 s, 0.63M fetches succeeded and 6.9M failed, and no step with data ever completed. At 240 nodes we had
estimated the fetches at 210 ns per flow (`scaling.md`).

## Options

| option | messages per fetch | connections per node | verdict |
|---|---|---|---|
| A limit on each owner's fetches in flight | 2 | 2N | Not built. Holders keep a chunk until all owners have it, so owners that wait for a permit would block each other until the 5 s reservation timeout |
| A proxy that forwards single calls | 3 to 4 | 4 sqrt(N) | Not built: more messages, for fewer connections |
| A relay that fetches its row's partitions as one frame, and divides it | 4 / sqrt(N) | 4 sqrt(N) | Not built. It would also save the small dictionaries, but needs a second cache with reservations, and decodes every frame twice |
| **A relay that batches whole calls on both hops** | 4 / sqrt(N) at best | 4 sqrt(N) | Built. It knows nothing about records, so probes, indexes and corrections use it too |

A batch is answered when its slowest call is. Batches are therefore separate by method and latency class, so that live work never
waits for a correction. All reads through one relay get the same pacing delay; otherwise nothing would arrive together.

## Measurements

Both routes ran on one `quick` build, with hot keys and without late records. Each is a single run, and all were exact.

| | direct | relayed |
|---|---|---|
| **24 nodes** on one machine at the same time, 500,000 flows/s: node CPU per flow | 1,070 ns | 1,065 ns |
| of which the main thread | 241 ns | 265 ns |
| report delay; largest node | 1.4 s; 238 MiB | 1.8 s; 274 MiB |
| **240 machines** of 1 core, one run after the other, 15M flows/s: node CPU per flow in the third minute | 1,902 ns | 1,813 ns |
| main thread, median share of a core | 5.1% | 5.0% |
| fetch of an ordinary step; of the closing step | 1.1 to 1.7 s; 3.6 s | 2.0 to 2.3 s; 2.9 s |
| report delay | 11.9 s | 9.4 s |

**Wrong guess: that routing would remove most of the 210 ns at 240 nodes.** The main thread costs the same on both routes. A fetch
there carries about 40 KB, so the second hop's bytes cost what the saved messages gain. The differences in total CPU and report
delay are in stages that routing does not touch; the direct run came first, on memory that the guests had never used.

Neither route wins at 240, and the direct one has fewer ways to fail, so the threshold is above that, at 400 members. Nothing between
240 and 1,000 was measured. `overload.md` has the run at 1,000.

## Failure

The first version sent a call directly after any timeout at the relay. At 1,000 nodes, probes timed out after 3 s, and every node
ended with 2,200 open files: the million connections again. One timeout now covers both routes, and the other corner of the square is tried
before the direct route. That fix has passed the simulator, but has not run at 1,000 nodes.
