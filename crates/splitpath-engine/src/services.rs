//! The node's services, and the helpers that all engine roles share.

use crate::EngineConfig;
use crate::holder_history::HolderHistory;
use crate::load::OwnerLoad;
use crate::protocol::StageProgress;
use crate::relay::Relay;
use crate::spill_files::SpillFiles;
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_archive::Archive;
use splitpath_classify::RuleSet;
use splitpath_control::{Control, ControlError};
use splitpath_join::{ClockSamples, KeyFilter, MemoryPool, SlicePolicy};
use splitpath_record::{BlobRef, Digest};
use splitpath_runtime::{Backoff, Environment, MemoryBudget, RetryPolicy, WorkClass, is_permanent};
use splitpath_state::processing::{
    CorrectionChange, CorrectionKind, ProcessingCommand, Revision, TrackChange, find_hour_awaiting_withdrawal,
    get_closed_until_ms,
};
use splitpath_state::{ClusterState, Command, Conflict, Rejection};
use splitpath_storage::Storage;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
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
    pub memory_pool: Arc<MemoryPool>,
    pub spill_files: Arc<SpillFiles>,
    /// The memory that the owner needs for live work.
    pub live_join_bytes: Mutex<usize>,
    pub compiled_rules: Mutex<BTreeMap<Digest, Weak<RuleSet>>>,
    /// The filters that corrections have last applied to this node's data, with the pages that they came from.
    pub key_filters: tokio::sync::Mutex<VecDeque<(Vec<BlobRef>, Arc<KeyFilter>)>>,
    pub filter_permits: Arc<tokio::sync::Semaphore>,
    pub stage_progress: Mutex<StageProgress>,
    pub relay: Arc<Relay>,
    pub holder_history: HolderHistory,
    pub load: Mutex<OwnerLoad>,
    /// From this node's partitions of live work, which are a random sample of all flows.
    pub clock_samples: Mutex<ClockSamples>,
    /// Changes whenever the coordinator should get a new report from this node.
    pub report_version: tokio::sync::watch::Sender<u64>,
}

impl Services {
    pub async fn change_track(&self, revision: Revision, change: TrackChange) -> Result<Result<(), Conflict>> {
        self.propose_command(ProcessingCommand::Track { revision, change })
            .await
    }

    pub async fn change_correction(
        &self,
        revision: Revision,
        change: CorrectionChange,
    ) -> Result<Result<(), Conflict>> {
        self.propose_command(ProcessingCommand::Correction { revision, change })
            .await
    }

    /// Proposes `command`. After a success or a conflict, the local state reflects the outcome.
    pub async fn propose_command(&self, command: ProcessingCommand) -> Result<Result<(), Conflict>> {
        // These results outlive the batches that they count.
        if let ProcessingCommand::Track {
            change: TrackChange::Sum { .. },
            ..
        }
        | ProcessingCommand::Correction {
            change: CorrectionChange::Publish(_),
            ..
        } = command
        {
            self.storage.commit_saved_prefixes().await?;
        }
        match self.control.propose(Command::Processing(command)).await {
            Err(ControlError::Rejected(Rejection::Conflict(conflict))) => Ok(Err(conflict)),
            result => Ok(Ok(result?)),
        }
    }

    /// Returns the rules `digest`. They are compiled only if no other work on this node uses them.
    pub async fn compile_rules(&self, digest: Digest, revision: Revision) -> Result<Arc<RuleSet>> {
        if let Some(rules) = self.compiled_rules.lock().get(&digest).and_then(Weak::upgrade) {
            return Ok(rules);
        }
        let state = self.control.get_state();
        let sources = self.archive.read_rule_sources(&state, digest).await?;
        let compile = self.prepare_rules(&state, sources, &BTreeMap::new()).await?;
        let rules = Arc::new(self.run_computation(revision, compile).await?);
        let mut compiled = self.compiled_rules.lock();
        compiled.retain(|_, rules| rules.strong_count() > 0);
        compiled.insert(digest, Arc::downgrade(&rules));
        Ok(rules)
    }

    pub fn create_policy(&self, rules: Arc<RuleSet>, is_shed: bool) -> SlicePolicy {
        SlicePolicy {
            rules,
            is_shed,
            dimensions_from_ms: self.control.get_state().processing.rules.get_dimensions_from_ms(),
        }
    }

    /// Runs `computation` on a thread of the scheduling class of `revision`.
    pub async fn run_computation<T: Send + 'static>(
        &self,
        revision: Revision,
        computation: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.environment
            .run_blocking(self.get_work_class(revision), computation)
            .await
    }

    /// Whether an hour closes with the input of `time_ms`.
    pub fn closes_hour(&self, time_ms: &Range<u64>) -> bool {
        let settings = self.control.get_state().settings.join;
        get_closed_until_ms(time_ms.end, &settings) > get_closed_until_ms(time_ms.start, &settings)
    }

    pub fn notify_coordinator(&self) {
        self.report_version.send_modify(|version| *version += 1);
    }

    pub fn get_work_class(&self, revision: Revision) -> WorkClass {
        choose_work_class(&self.control.get_state(), revision)
    }

    /// Keeps one task from `create_task` running for the live track, and replaces it when that track is restarted.
    pub async fn run_for_live_track<F: Future<Output = ()> + Send + 'static>(
        &self,
        create_task: impl Fn(Revision) -> F,
    ) {
        self.run_for_each_key(|state| [state.processing.live.revision].into(), create_task)
            .await;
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

/// Logs the durations of some work on the event time `$time_ms`: at the default level if a report waits for it.
macro_rules! log_durations {
    ($services:expr, $time_ms:expr, $($event:tt)+) => {{
        let until = splitpath_record::time::format_time($time_ms.end);
        if $services.closes_hour(&$time_ms) {
            tracing::info!(until, $($event)+);
        } else {
            tracing::debug!(until, $($event)+);
        }
    }};
}
pub(crate) use log_durations;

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
        Self {
            services,
            activity,
            backoff: RetryPolicy::NORMAL.create_backoff(),
        }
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
        self.backoff.policy = if is_permanent {
            RetryPolicy::PERMANENT
        } else {
            RetryPolicy::NORMAL
        };
        if !is_permanent && self.backoff.get_failure_duration() < ALARM_DELAY {
            tracing::debug!(error, "{} failed", self.activity);
        } else if self
            .services
            .alarms
            .lock()
            .insert(self.activity.clone(), error.clone())
            .as_ref()
            != Some(&error)
        {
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

/// Returns the scheduling class of `revision`. A correction yields to live work, unless that or a report waits for
/// it, or it would queue behind the long computations of a preemptible correction.
fn choose_work_class(state: &ClusterState, revision: Revision) -> WorkClass {
    let closed_until_ms = get_closed_until_ms(state.processing.live.ready_until_ms, &state.settings.join);
    let processing = &state.processing;
    let has_preemptible = (processing.corrections.iter()).any(|other| processing.is_preemptible(other));
    let is_urgent = match processing.find_correction(revision) {
        // A holder can get a correction's request before its own state has that correction.
        None => processing.live.revision == revision || has_preemptible,
        Some(correction) => {
            let is_awaited_withdrawal = matches!(*correction.kind, CorrectionKind::Withdrawals)
                && find_hour_awaiting_withdrawal(state).is_some_and(|hour_ms| hour_ms < closed_until_ms);
            correction.pauses_live_track()
                || correction.delays_publication(closed_until_ms)
                || is_awaited_withdrawal
                || has_preemptible && !processing.is_preemptible(correction)
        }
    };
    if is_urgent {
        WorkClass::Compute
    } else {
        WorkClass::Background
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::processing::testing::StateFixture;
    use splitpath_state::processing::{ProcessingCommand, RuleChange, RuleChangeMode};

    #[test]
    fn unknown_correction_does_not_queue_behind_a_preemptible_one() {
        let mut cluster = StateFixture::with_hours(3);
        assert_eq!(choose_work_class(&cluster.state, Revision::MAX), WorkClass::Background);
        let change = RuleChange {
            change_index: cluster.state.processing.rules.change_count,
            mode: RuleChangeMode::DryRun { id: 7 },
            text: "# new".into(),
            from_ms: 0,
            until_ms: None,
        };
        (cluster.apply_processing(ProcessingCommand::ChangeRules(change))).unwrap();
        let revision = cluster.state.processing.corrections[0].revision;
        assert_eq!(choose_work_class(&cluster.state, revision), WorkClass::Background);
        assert_eq!(choose_work_class(&cluster.state, revision + 1), WorkClass::Compute);
    }
}
