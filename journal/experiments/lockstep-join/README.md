# Joins in lockstep

`lockstep.rs` is `join_cost` of commit 0db83d7a, changed to give each slice to several joiners in turn. A busy machine then slows all of them alike.
It produced the tables of [shared-keys.md](../../design/shared-keys.md), and is not built.

To use it, copy it to `crates/splitpath-join/examples/`, and add copies of that crate at other commits as the dev-dependencies `joinold` and `joinbase`.
`T=base,old,0` selects the variants, and `CACHE` names a file for the generated blocks. A number is the current crate, with that value in a
temporary `stat::T: AtomicU64`, which an experiment can test.
