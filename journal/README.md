# Journal

Why splitpath is built as it is: each problem, the options with their numbers, and what failed. An entry describes the code of its
time. [The manual](../docs/README.md) describes today's.

| directory | content |
|---|---|
| [design](#design-decisions) | one file for each key decision |
| [measurements](#measurements) | runs whose subject is the whole system |
| [experiments](experiments) | the code of rejected designs, outside the build |
| [bugs](bugs) | one file for each bug or kind of bug, by area. A name begins with the bug's id |

## Design decisions

- [ambiguous-input](design/ambiguous-input.md): Ambiguous input: state the assumption, and let a profile settle it
- [applied-settings](design/applied-settings.md): Saved input says how it was read
- [assignment](design/assignment.md): Partition assignment
- [bills](design/bills.md): Bills
- [block-and-checkpoint-formats](design/block-and-checkpoint-formats.md): Block 5, frame 3 and checkpoint part 4
- [block-format](design/block-format.md): Block format: 40 bytes and 150 ns per flow
- [bounded-work](design/bounded-work.md): Bounded responses and memory
- [breakdown](design/breakdown.md): Top servers of a label
- [capacity-trend](design/capacity-trend.md): Capacity trend
- [checkpoint-spacing](design/checkpoint-spacing.md): Distance between checkpoints
- [ci-flaky-tests](design/ci-flaky-tests.md): Flaky tests: measure each wait's margin, and fix the cause's whole kind
- [ci-time](design/ci-time.md): CI time: run the steps side by side, and build each release once
- [closing-step](design/closing-step.md): From the last watermark to the report
- [cluster-clock](design/cluster-clock.md): The cluster's clock, and files beside a live tap
- [columnar-decoder](design/columnar-decoder.md): A columnar decoder
- [completeness-proof](design/completeness-proof.md): Completeness by proof
- [control-state](design/control-state.md): A small control state
- [corrections-of-single-records](design/corrections-of-single-records.md): A file that resembles one saved record is refused
- [corrections](design/corrections.md): Corrections
- [coverage](design/coverage.md): Coverage, effective dates and alarms
- [dashboard](design/dashboard.md): Dashboard
- [data-loss](design/data-loss.md): Continuing after every copy is lost
- [decoder-speed](design/decoder-speed.md): Decoder speed: from message bytes to a batch
- [default-rules](design/default-rules.md): Default rules
- [deferred-spool](design/deferred-spool.md): Longer batches, and a spool that is written only when saving is late
- [deleted-gap-marks](design/deleted-gap-marks.md): Deleting the taps' gap marks
- [dispute-fit](design/dispute-fit.md): Fitting a dispute's causes on imperfect samples
- [disputes](design/disputes.md): Disputes
- [early-parts](design/early-parts.md): Preparing a version before its hour closes
- [edge-cases-of-files](design/edge-cases-of-files.md): The exact rules by which files are compared with saved input
- [edge-cases-of-ipfix](design/edge-cases-of-ipfix.md): The exact rules of IPFIX, NetFlow and nfdump input
- [edge-cases-of-taps](design/edge-cases-of-taps.md): The exact rules of the spool, pipes, watched directories and takeovers
- [edge-cases-of-the-cluster](design/edge-cases-of-the-cluster.md): The exact rules of corrections, retention, restores, failures and bills
- [evidence-before-upgrade](design/evidence-before-upgrade.md): Evidence before `nodes finish-upgrade`
- [exact-edits](design/exact-edits.md): Exact edits of profiles and links
- [exporter-scope](design/exporter-scope.md): A link keeps the state of its own exporters
- [exporter-semantics](design/exporter-semantics.md): Exporter semantics
- [extra-delay](design/extra-delay.md): A live tap absorbs steady lateness
- [failover](design/failover.md): Failover time, and faults that the simulator missed
- [failure-at-the-close](design/failure-at-the-close.md): The close with 100 links, and a failure during it
- [file-input](design/file-input.md): File input: watermarks, resumption and parsing
- [fixed-costs](design/fixed-costs.md): The fixed costs of Raft, polls and connections
- [generator](design/generator.md): A stateless trace generator
- [half-tracking](design/half-tracking.md): Which halves the interim table remembers
- [hedged-reads](design/hedged-reads.md): Hedged reads
- [hot-keys](design/hot-keys.md): Hot keys
- [input-model-test](design/input-model-test.md): The model test of input
- [intake-cost](design/intake-cost.md): Receiving, polling and saving: the cost around the decoder
- [interface-counters](design/interface-counters.md): Checking flows against interface counters
- [join-design](design/join-design.md): The join's design: hash or sort, slice length, idle flows, checkpoints
- [join-speed](design/join-speed.md): The node's CPU time per flow
- [large-corrections](design/large-corrections.md): Corrections and publications at 240 nodes
- [late-records](design/late-records.md): Corrections that scale
- [link-groups](design/link-groups.md): One tap with many links
- [links](design/links.md): Several links from one export
- [live-flow-format](design/live-flow-format.md): The format of live flows, and checkpoint part 4
- [live-taps](design/live-taps.md): Live taps
- [log-gaps](design/log-gaps.md): Gaps in the retained log
- [log-index](design/log-index.md): The log's index and its recovery
- [long-history](design/long-history.md): Costs that grew with the retained history
- [memory-budget](design/memory-budget.md): Flows beyond the memory budget
- [message-ranges](design/message-ranges.md): Message ranges: what a tap saves as proof
- [message-runs](design/message-runs.md): Runs of messages, and groups of rows
- [missing-row-files](design/missing-row-files.md): Missing files of nfdump
- [moves](design/moves.md): Moving records
- [network-sums](design/network-sums.md): Sums by network
- [networks](design/networks.md): Remote AS, evidence and reverse link
- [node-memory](design/node-memory.md): Allocator settings and page faults
- [node-speed](design/node-speed.md): The nodes' CPU time on the live path
- [object-storage](design/object-storage.md): Object storage
- [oldest-peer](design/oldest-peer.md): A rolling upgrade starts from 0.4.0
- [one-coverage-function](design/one-coverage-function.md): One coverage function for all outputs
- [one-promise-audit](design/one-promise-audit.md): One driver and checker for the promises
- [operator-confirmed-recovery](design/operator-confirmed-recovery.md): Recovery asks the operator
- [overload](design/overload.md): Overload slows a cluster, and never collapses it
- [overloaded-and-distant-nodes](design/overloaded-and-distant-nodes.md): Overloaded nodes, failures at the close, and three sites
- [prefetch](design/prefetch.md): Fetching a slice while it fills
- [provisional-traffic](design/provisional-traffic.md): Provisional traffic and the alarms of a link
- [publication-copies](design/publication-copies.md): Spreading the copies of a publication
- [publication-parts](design/publication-parts.md): Publications in packs and parts
- [query-memory](design/query-memory.md): The memory and priority of queries
- [remote-as-column](design/remote-as-column.md): The stated AS as a column
- [rendezvous](design/rendezvous.md): Where the two halves of a flow meet
- [repeated-input](design/repeated-input.md): Repeated input: the ledger
- [report-archive](design/report-archive.md): Where published versions are stored, and in what layout
- [restored-identity](design/restored-identity.md): A restored cluster has another identity
- [retention](design/retention.md): Retention and full disks
- [rule-matching](design/rule-matching.md): Rule matching
- [running-totals-in-files](design/running-totals-in-files.md): Running totals in files that are sent again
- [save-cost](design/save-cost.md): The CPU time of saving, transport and timers
- [save-protocol](design/save-protocol.md): Save protocol
- [security](design/security.md): Credentials and transport security
- [segment-io](design/segment-io.md): Buffered, direct or recycled segments
- [shared-keys](design/shared-keys.md): The join's cost after the 25-byte flows, and a node's memory
- [shedding](design/shedding.md): Shedding classification
- [silent-exporters](design/silent-exporters.md): Losses that no sequence number shows
- [simulator](design/simulator.md): The simulator and what it found
- [site-loss](design/site-loss.md): The report after the loss of a site
- [slow-owners](design/slow-owners.md): Slow owners get smaller shares
- [sparse-cell-groups](design/sparse-cell-groups.md): Sparse cells in groups
- [spool-speed](design/spool-speed.md): The live tap outside its decoder
- [stale-edits](design/stale-edits.md): Edits from an old view, and changes without a response
- [stalls](design/stalls.md): Stalls, and numbers after a restore
- [standby](design/standby.md): Standby taps
- [state-crate](design/state-crate.md): The control state is a crate of its own
- [stored-formats](design/stored-formats.md): Stored formats and upgrades
- [stored-history](design/stored-history.md): Only age or a confirmed command deletes history
- [stored-links](design/stored-links.md): Link configuration in the cluster
- [tap-speed](design/tap-speed.md): Tap speed: vector parsers and a branch-free builder
- [text-parsing](design/text-parsing.md): Text parsing on portable vector instructions
- [totals](design/totals.md): Summing totals
- [transport](design/transport.md): CPU per byte between processes
- [two-level-routing](design/two-level-routing.md): Two-level routing of fetches
- [vector-decoding](design/vector-decoding.md): Vector instructions in the live tap
- [vector-join](design/vector-join.md): Vector instructions and cache order in scatter and join
- [vector-pages](design/vector-pages.md): Block 5 in pages that vectors pack and unpack
- [vector-staging](design/vector-staging.md): Staging, link selection and pairing with vectors
- [voter-recovery](design/voter-recovery.md): A voter with an old disk
- [withdrawal](design/withdrawal.md): Withdrawing records
- [zones](design/zones.md): Zones and placement

## Measurements

- [backlog](measurements/backlog.md): Clearing a backlog
- [baseline](measurements/baseline.md): Baseline
- [cluster-delays](measurements/cluster-delays.md): Where the time goes on separate machines
- [completeness-proof-cost](measurements/completeness-proof-cost.md): The cost of the completeness proof
- [correction-runs](measurements/correction-runs.md): Runs with late taps, late records, overload and retention
- [cost-of-fixes-after-0.5.0](measurements/cost-of-fixes-after-0.5.0.md): The data path after the fixes of the worst bugs of 0.5.0
- [fault-runs](measurements/fault-runs.md): Faults on separate machines
- [figures-of-0.3.0](measurements/figures-of-0.3.0.md): The manual's figures of 0.3.0 and earlier
- [fix-cost](measurements/fix-cost.md): The cost of the bug fixes
- [floods-and-long-runs](measurements/floods-and-long-runs.md): Floods, a long run, new seeds and a fresh clone
- [full-load](measurements/full-load.md): Proving the full load, and ten times it
- [live-features-trial](measurements/live-features-trial.md): A trial of interface counters, live traffic and link files
- [live-ipfix-after-runs-and-sorted-blocks](measurements/live-ipfix-after-runs-and-sorted-blocks.md): Live IPFIX after message runs, longer batches and sorted blocks
- [live-ipfix-five-minutes](measurements/live-ipfix-five-minutes.md): Live IPFIX in runs of 300 s, with the socket guard
- [live-ipfix-until-0.3.0](measurements/live-ipfix-until-0.3.0.md): Live IPFIX of 0.1.0 to 0.3.0, and nfcapd
- [network-cost-of-0.5.0](measurements/network-cost-of-0.5.0.md): The cost of AS numbers
- [networks](measurements/networks.md): The cost of the remote AS, evidence and reverse link
- [object-storage-trial](measurements/object-storage-trial.md): A trial of object storage and of moves
- [promise-audit](measurements/promise-audit.md): Promise audit
- [promise-check-0.5.0](measurements/promise-check-0.5.0.md): The promise check of 0.5.0
- [scaling](measurements/scaling.md): From 24 to 240 nodes, and what limits 1,000
- [site-loss](measurements/site-loss.md): The loss of a site at 6M flows/s
- [speed-after-0.5.0](measurements/speed-after-0.5.0.md): The speed work after 0.5.0, against e35d99d9
- [speed-comparison](measurements/speed-comparison.md): Speed against earlier releases, Flink and nfcapd
- [speed-of-0.5.0](measurements/speed-of-0.5.0.md): 0.5.0 against 0.4.0
- [testers-after-0.5.0](measurements/testers-after-0.5.0.md): What the model testers checked after 0.5.0
- [traffic-mixes](measurements/traffic-mixes.md): The cost of unusual traffic
- [where-the-time-goes](measurements/where-the-time-goes.md): Where the time goes at 6M flows/s
- [whole-hour-of-0.5.0](measurements/whole-hour-of-0.5.0.md): Where the time goes in a whole hour
