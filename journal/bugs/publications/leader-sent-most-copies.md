# FS1: the tap on the leader's machine dropped datagrams during a publication

- **Found by.** The model's run of a whole hour at 100 links on 50 machines.
- **Symptom.** 29,514 datagrams were dropped within 6 s of the publication, while the machine sent 86 MB/s and had no idle time.
- **Cause.** Most nodes fetched the 106 MB from the leader and the two other first holders, at once and at full speed.
- **Fix.** Files spread along a paced tree that follows the zones: [publication-copies.md](../../design/publication-copies.md).
- **Cost.** The last node has a dense hour about 10 s after its publication. Until then its queries fetch what they read.
- **Test.** `no_node_sends_many_copies_and_few_cross_zones` in `crates/splitpath-archive/tests/archive/distribution.rs`.
