//! Times the computations that a leader repeats, for clusters of 24, 240 and 1,000 nodes with one tap each.
//!
//! `cargo run --profile quick --example measure_leader` prints the median milliseconds of each.

use anyhow::{Result, ensure};
use splitpath_control::choose_voters;
use splitpath_engine::plan_reads;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{BlobRef, Digest, NodeId, StreamId, TapId};
use splitpath_state::processing::{
    OutputKind, OwnerOutput, Part, Plan, PlanStep, ProcessingCommand, StepBoundary, StreamPosition, StreamRead,
    TrackChange, get_next_step_policy,
};
use splitpath_state::streams::{StreamKind, StreamsCommand};
use splitpath_state::{ClusterState, Command, Initialization, MembershipCommand, NodeDescriptor};
use splitpath_storage::{Inventory, StreamInventory, prepare_repair_round};
use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MEMBER_COUNTS: [u64; 3] = [24, 240, 1000];
const REPEAT_COUNT: usize = 9;
const BATCH_COUNT: u64 = 120;

fn measure_median<T>(computation: impl Fn() -> Result<T>) -> Result<Duration> {
    let mut durations = Vec::new();
    for _ in 0..REPEAT_COUNT {
        let started_at = Instant::now();
        black_box(computation()?);
        durations.push(started_at.elapsed());
    }
    durations.sort();
    Ok(durations[REPEAT_COUNT / 2])
}

/// Returns a state in which each tap saves on its own node and the next, and what each node then holds.
fn create_cluster(member_count: u64) -> Result<(ClusterState, BTreeMap<NodeId, Inventory>)> {
    let mut initialization = Initialization::default();
    for id in 0..member_count {
        initialization.config.taps.push(format!("link{id}"));
        initialization.nodes.push(NodeDescriptor {
            id,
            name: format!("gateway{id}"),
            address: format!("gateway{id}:7400"),
            profile: Default::default(),
        });
    }
    let mut state = ClusterState::default();
    state.apply_command(Command::Initialize(initialization))?;
    let mut logs = BTreeMap::<NodeId, Inventory>::new();
    for node in 0..member_count {
        let stream = StreamId {
            tap: node as TapId,
            epoch: 0,
        };
        let holders = [node, (node + 1) % member_count];
        state.apply_command(Command::Streams(StreamsCommand::Open {
            stream,
            kind: StreamKind::Live,
            writer_id: 0,
            eligible: holders.into(),
            zones: Default::default(),
        }))?;
        for holder in holders {
            let copy = StreamInventory {
                held: (0..BATCH_COUNT).into(),
                saved_count: BATCH_COUNT,
                ..StreamInventory::default()
            };
            logs.entry(holder).or_default().streams.insert(stream, copy);
        }
    }
    Ok((state, logs))
}

fn create_track_command(change: TrackChange) -> Command {
    Command::Processing(ProcessingCommand::Track { revision: 0, change })
}

fn create_plan(state: &ClusterState, reads: Vec<StreamRead>) -> Command {
    let position = StreamPosition {
        batch_count: BATCH_COUNT,
        ..StreamPosition::default()
    };
    let positions = reads.iter().map(|read| (read.stream, position.clone())).collect();
    let step = PlanStep {
        time_ms: 0..SLICE_MS,
        reads,
        rules: get_next_step_policy(state).0.rules,
        boundary: StepBoundary::Checkpoint,
        ..PlanStep::default()
    };
    create_track_command(TrackChange::Plan(Box::new(Plan {
        ready_until_ms: SLICE_MS,
        position: Arc::new(positions),
        step: Some((step, Default::default())),
        ..Plan::default()
    })))
}

fn create_commits(state: &ClusterState) -> impl Iterator<Item = Command> {
    state
        .membership
        .assignment
        .clone()
        .into_iter()
        .map(|(owner, partitions)| {
            let blob = BlobRef {
                digest: Digest::from_content(&owner.to_le_bytes()),
                length: 1,
                holders: vec![owner],
            };
            create_track_command(TrackChange::Commit {
                owner,
                output: OwnerOutput {
                    time_ms: SLICE_MS,
                    kind: OutputKind::Totals,
                },
                parts: vec![Part { partitions, blob }],
            })
        })
}

/// Applies `commands` to one copy of `state`, as Raft does with a batch of entries.
fn apply_batch(state: &ClusterState, commands: impl IntoIterator<Item = Command>) -> Result<ClusterState> {
    let mut state = state.clone();
    commands
        .into_iter()
        .try_for_each(|command| state.apply_command(command))?;
    Ok(state)
}

fn measure_tasks(member_count: u64) -> Result<Vec<(&'static str, Duration)>> {
    let (idle_state, logs) = create_cluster(member_count)?;
    let plan = create_plan(&idle_state, plan_reads(&idle_state, &logs));
    let state = &apply_batch(&idle_state, [plan.clone()])?;
    let mut remaining_logs = logs.clone();
    remaining_logs.retain(|node, _| node % 2 == 0);
    let plan_repair = prepare_repair_round(state, remaining_logs);
    ensure!(plan_repair() > 0, "the repair round has no work");
    let mark_down = || Command::Membership(MembershipCommand::MarkDown(vec![0]));
    Ok(vec![
        (
            "take all reports, and plan the reads",
            measure_median(|| Ok(plan_reads(state, &logs)))?,
        ),
        (
            "plan the repair of half of the nodes",
            measure_median(|| Ok(plan_repair()))?,
        ),
        (
            "choose the voters",
            measure_median(|| Ok(choose_voters(&state.membership, &(0..5).collect(), |_| false)))?,
        ),
        (
            "apply a plan",
            measure_median(|| apply_batch(&idle_state, [plan.clone()]))?,
        ),
        (
            "apply all commits as one batch",
            measure_median(|| apply_batch(state, create_commits(state)))?,
        ),
        ("copy the state, once per batch", measure_median(|| Ok(state.clone()))?),
        (
            "mark a node as down",
            measure_median(|| apply_batch(state, [mark_down()]))?,
        ),
        ("measure the state", measure_median(|| Ok(state.measure_size_bytes()))?),
        ("encode a snapshot", measure_median(|| Ok(state.encode_snapshot()))?),
    ])
}

fn main() -> Result<()> {
    let columns = MEMBER_COUNTS
        .into_iter()
        .map(measure_tasks)
        .collect::<Result<Vec<_>>>()?;
    println!(
        "{:40}{}",
        "members",
        MEMBER_COUNTS.map(|count| format!("{count:10}")).concat()
    );
    for (row_index, (task, _)) in columns[0].iter().enumerate() {
        let cells = columns
            .iter()
            .map(|column| format!("{:10.3}", column[row_index].1.as_secs_f64() * 1e3));
        println!("{task:40}{}", String::from_iter(cells));
    }
    Ok(())
}
