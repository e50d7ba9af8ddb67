//! Fetches the input of a step from the holders, and prefetches that of the next step.

use crate::protocol::FetchRecords;
use crate::services::{Services, spawn_task};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use splitpath_control::state::processing::{BlockSelection, Revision, Step, Track};
use splitpath_record::PartitionSet;
use splitpath_record::time::format_time;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// The inputs of a joiner, by the start of their slice.
pub(super) type StepInput = BTreeMap<u64, Vec<Bytes>>;

pub(super) struct Fetcher {
    services: Arc<Services>,
    revision: Revision,
    running: Option<Fetch>,
}

struct Fetch {
    start_ms: u64,
    partitions: PartitionSet,
    input: AbortOnDropHandle<Result<StepInput>>,
}

impl Fetcher {
    pub fn new(services: Arc<Services>, revision: Revision) -> Self {
        Self { services, revision, running: None }
    }

    /// Returns the step at `start_ms` and its input. The fetch continues if the returned future is dropped.
    pub async fn fetch_step(
        &mut self,
        track: &Track,
        start_ms: u64,
        partitions: PartitionSet,
        replay_until_ms: u64,
    ) -> Result<(Arc<Step>, StepInput)> {
        let step = track.find_step(start_ms).with_context(|| format!("no step starts at {start_ms}"))?;
        let input = (&mut self.start_fetch(step, &partitions, replay_until_ms).input).await;
        self.cancel_fetch();
        if let Some(next_step) = track.find_step(step.time_ms.end) {
            self.start_fetch(next_step, &partitions, replay_until_ms);
        }
        Ok((step.clone(), input??))
    }

    pub fn cancel_fetch(&mut self) {
        self.running = None;
    }

    /// Replaces the running fetch, unless it is for the same step and partitions.
    fn start_fetch(&mut self, step: &Arc<Step>, partitions: &PartitionSet, replay_until_ms: u64) -> &mut Fetch {
        self.running.take_if(|fetch| fetch.start_ms != step.time_ms.start || fetch.partitions != *partitions);
        self.running.get_or_insert_with(|| {
            let is_replay = step.time_ms.end <= replay_until_ms;
            let input = fetch_input(self.services.clone(), self.revision, step.clone(), partitions.clone(), is_replay);
            Fetch { start_ms: step.time_ms.start, partitions: partitions.clone(), input: spawn_task(input) }
        })
    }
}

async fn fetch_input(
    services: Arc<Services>,
    revision: Revision,
    step: Arc<Step>,
    partitions: PartitionSet,
    is_replay: bool,
) -> Result<StepInput> {
    let started_at = Instant::now();
    let streams = step.reads.iter().map(|read| {
        services.fetch_pages(read.stream, read.sequences.clone(), read.holder, |sequences| {
            let selection = BlockSelection { stream: read.stream, sequences, time_ms: step.time_ms.clone() };
            FetchRecords { revision, selection, partitions: partitions.clone(), is_replay }
        })
    });
    let mut input = StepInput::new();
    for (slices, mut body) in join_all(streams).await.into_iter().flatten() {
        for slice in slices {
            ensure!(slice.length <= body.len(), "a slice of {} bytes exceeds the rest of the response", slice.length);
            input.entry(slice.slice_start_ms).or_default().push(body.split_to(slice.length));
        }
    }
    tracing::debug!(revision, until = format_time(step.time_ms.end), is_replay, elapsed = ?started_at.elapsed(), "fetched a step");
    Ok(input)
}
