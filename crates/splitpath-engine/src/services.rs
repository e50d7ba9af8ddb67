//! The node's services, and the helpers that all engine roles share.

use crate::EngineConfig;
use crate::holder_client::HolderHistory;
use crate::load::OwnerLoad;
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_archive::Archive;
use splitpath_control::state::processing::{ProcessingCommand, Revision, TrackChange};
use splitpath_control::{ClusterState, Command, Control, ControlError};
use splitpath_join::ClockSamples;
use splitpath_record::PartitionSet;
use splitpath_runtime::{Backoff, Environment, MemoryBudget, RetryPolicy, WorkClass, is_permanent};
use splitpath_storage::Storage;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;

/// An activity that has failed for this long is shown in the status.
const ALARM_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Services {
    pub environment: Environment,
    pub config: EngineConfig,
    pub control: Control,
    pub storage: Storage,
    pub archive: Archive,
    /// The latest error of each activity that keeps failing.
    pub alarms: Mutex<BTreeMap<String, String>>,
    pub memory_budget: MemoryBudget,
    /// The memory that the owner needs for live work.
    pub live_join_bytes: Mutex<usize>,
    pub holder_history: Mutex<HolderHistory>,
    pub load: Mutex<OwnerLoad>,
    /// From this node's partitions of live work, which are a random sample of all flows.
    pub clock_samples: Mutex<ClockSamples>,
    /// Changes whenever the coordinator should get a new report from this node.
    pub report_version: tokio::sync::watch::Sender<u64>,
}

impl Services {
    /// Proposes `change` and returns whether it was accepted. Either way, the local state then reflects the outcome.
    pub async fn change_track(&self, revision: Revision, change: TrackChange) -> Result<bool> {
        self.propose_command(ProcessingCommand::Track { revision, change }).await
    }

    /// Proposes `command` and returns whether it was accepted.
    pub async fn propose_command(&self, command: ProcessingCommand) -> Result<bool> {
        // These results outlive the batches that they count.
        if let ProcessingCommand::Track { change: TrackChange::Sum(_), .. } | ProcessingCommand::CountUnjoined(_) =
            command
        {
            self.storage.commit_saved_prefixes().await?;
        }
        match self.control.propose(Command::Processing(command)).await {
            Ok(()) => Ok(true),
            Err(ControlError::Rejected(rejection)) => {
                tracing::debug!(%rejection, "a processing command was rejected");
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn notify_coordinator(&self) {
        self.report_version.send_modify(|version| *version += 1);
    }

    /// Returns the scheduling class of the computations of `revision`: live work comes before a correction.
    pub fn get_work_class(&self, revision: Revision) -> WorkClass {
        let is_live = self.control.get_state().processing.live.revision == revision;
        if is_live { WorkClass::Compute } else { WorkClass::Background }
    }

    /// Returns the memory in which work of `work_class` must join `partitions`. One partition cannot be divided, so it has no limit.
    pub fn get_join_budget(&self, work_class: WorkClass, partitions: &PartitionSet) -> usize {
        match work_class {
            _ if partitions.len() <= 1 => usize::MAX,
            WorkClass::Background => self.memory_budget.get_correction_bytes(*self.live_join_bytes.lock()),
            _ => self.memory_budget.get_join_bytes(),
        }
    }

    pub fn record_join_memory(&self, revision: Revision, byte_count: usize) {
        if self.get_work_class(revision) == WorkClass::Compute {
            *self.live_join_bytes.lock() = byte_count;
        }
    }

    /// Keeps one task from `create_task` running for each track, until that track is replaced.
    pub async fn run_for_each_track<F>(&self, create_task: impl Fn(Revision) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let list_revisions =
            |state: &ClusterState| state.processing.list_tracks().map(|track| track.revision).collect();
        self.run_for_each_key(list_revisions, create_task).await;
    }

    /// Keeps one task from `create_task` running for each key that `list_keys` finds in the current state.
    pub async fn run_for_each_key<K: Copy + Ord, F: Future<Output = ()> + Send + 'static>(
        &self,
        list_keys: impl Fn(&ClusterState) -> BTreeSet<K>,
        create_task: impl Fn(K) -> F,
    ) {
        let mut states = self.control.subscribe();
        let mut tasks = BTreeMap::new();
        loop {
            let keys = list_keys(&states.borrow_and_update().clone());
            tasks.retain(|key, _| keys.contains(key));
            for key in keys {
                tasks.entry(key).or_insert_with(|| spawn_task(create_task(key)));
            }
            if states.changed().await.is_err() {
                return;
            }
        }
    }

    /// Repeats `attempt` until it succeeds.
    pub async fn retry_until_success<T, F>(&self, activity: String, mut attempt: impl FnMut() -> F) -> T
    where
        F: Future<Output = Result<T>>,
    {
        let mut retry = Retry::new(self, activity);
        loop {
            if let Some(value) = retry.check_result(attempt().await).await {
                return value;
            }
        }
    }
}

/// Spawns a task that is aborted when its handle is dropped.
pub(crate) fn spawn_task<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(task))
}

/// An alarm that lasts until this is dropped.
pub(crate) struct ScopedAlarm {
    services: Arc<Services>,
    activity: String,
}

impl ScopedAlarm {
    pub fn new(services: Arc<Services>, activity: String, cause: String) -> Self {
        tracing::warn!("{activity}: {cause}");
        services.alarms.lock().insert(activity.clone(), cause);
        Self { services, activity }
    }
}

impl Drop for ScopedAlarm {
    fn drop(&mut self) {
        self.services.alarms.lock().remove(&self.activity);
    }
}

/// Delays the attempts of one activity while it fails, and raises an alarm if that lasts or the error is permanent.
pub(crate) struct Retry<'a> {
    services: &'a Services,
    activity: String,
    backoff: Backoff,
}

impl<'a> Retry<'a> {
    pub fn new(services: &'a Services, activity: String) -> Self {
        Self { services, activity, backoff: RetryPolicy::NORMAL.create_backoff() }
    }

    /// Returns the value of a success. After a failure, sleeps until the next attempt is due and returns `None`.
    pub async fn check_result<T>(&mut self, result: Result<T>) -> Option<T> {
        let (is_permanent, error) = match result {
            Ok(value) => {
                self.clear_alarm();
                return Some(value);
            }
            Err(error) => (is_permanent(&error), format!("{error:#}")),
        };
        self.backoff.policy = if is_permanent { RetryPolicy::PERMANENT } else { RetryPolicy::NORMAL };
        if !is_permanent && self.backoff.get_failure_duration() < ALARM_DELAY {
            tracing::debug!(error, "{} failed", self.activity);
        } else if self.services.alarms.lock().insert(self.activity.clone(), error.clone()).as_ref() != Some(&error) {
            tracing::warn!(error, "{} keeps failing", self.activity);
        }
        self.backoff.wait_after_failure().await;
        None
    }

    fn clear_alarm(&mut self) {
        if self.backoff.record_success() {
            self.services.alarms.lock().remove(&self.activity);
        }
    }
}

impl Drop for Retry<'_> {
    fn drop(&mut self) {
        self.clear_alarm();
    }
}
