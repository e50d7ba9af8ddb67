# The control state is a crate of its own

**Problem.** The state machine has no I/O, but shared a crate with Raft. 111 files imported it from there, and nothing kept I/O out of it.

**Decision.** `splitpath-state` has the state, its commands and the frozen state machine of 0.1.0. It depends on neither tokio nor
openraft. `splitpath-control` re-exports none of it, so an import shows which of the two a file needs.

The state contains `Peer` and the cluster version, which were in `splitpath-runtime`. Both moved to `splitpath-record`. The checks of
a peer's rights return an `RpcError`, so they stayed, as the trait `Authorize`.

**Enforcement.** `scripts/check_layers.py` reads the table of crates in the manual, so the two cannot differ. One `clippy.toml` bans the
standard library's files, sockets, clocks and threads, and the protocol crates enable those lints outside their tests. A `clippy.toml`
per crate would have applied to the tests too, and a second clippy run would have doubled the lint's time. Neither check found an existing violation of I/O, but the old table had two crates in wrong rows.

**Not done.** `ControlService` still has Raft, leader tracking and recovery in one struct, and its modules have import cycles. No lint checks cycles inside a crate.
