//! The simulated operator: carries out planned changes, and follows the documented recovery procedures.

use crate::events::{DisasterKind, Operation};
use crate::machine::MachineIndex;
use crate::random::choose_value;
use crate::scenario::{MIN_NODE_COUNT, Scenario, format_node_name};
use crate::world::Backup;
use crate::world::SharedWorld;
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use splitpath_control::{ControlClient, QuorumDiagnosis};
use splitpath_history::{Event, TimedEvent};
use splitpath_node::backup::copy_backup_files;
use splitpath_node::drain::find_drain_blocker;
use splitpath_node::zones::get_zone_status;
use splitpath_record::StreamId;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_runtime::RpcError;
use splitpath_state::processing::{ProcessingCommand, RuleChange, RuleChangeMode, get_reclassifiable_from_ms};
use splitpath_state::streams::StreamStatus;
use splitpath_state::tap_changes::{TapChange, TapChangeKind};
use splitpath_state::{ClusterState, Command, MembershipCommand};
use splitpath_storage::{BlockingLoss, fetch_replication_status, fetch_storage_status};
use splitpath_tap::{change_tap, retire_tap_now};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub(crate) const RELEASE_EVENT: &str = "ReleaseLostData";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long after the start of the last fault a cluster without a leader gets the override. Every fault has ended.
const OVERRIDE_DELAY_MS: u64 = 30_000;
/// Many late records are corrected only after the faults have ended.
const OVERLAP_EXTENSION_MS: u64 = 10_000;

pub(crate) struct Operator {
    pub world: SharedWorld,
    pub scenario: Arc<Scenario>,
    pub client: ControlClient,
}

async fn retry_until_success<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::debug!("{error:#}"),
        }
        sleep(RETRY_DELAY).await;
    }
}

impl Operator {
    pub async fn run_operation(self, start_ms: u64, operation: Operation) -> Result<()> {
        sleep(Duration::from_millis(start_ms)).await;
        tracing::info!("starting {operation:?}");
        match operation {
            Operation::RemoveNode(machine) => self.remove_node(machine).await,
            Operation::RetireTap { tap_index, duration_ms } => {
                let name = &self.scenario.taps[tap_index].name;
                self.world
                    .lock()
                    .record_event(Event::RetirementRequested { tap: name.clone() });
                let retirement = retry_until_success(|| retire_tap_now(&self.client, name)).await;
                sleep(Duration::from_millis(duration_ms)).await;
                let restoration = TapChange {
                    kind: TapChangeKind::Restored,
                    ..retirement
                };
                retry_until_success(|| change_tap(&self.client, name, restoration)).await;
                self.world.lock().count_event("RetireTap");
            }
            Operation::ChangeRules { change_count } => self.change_rules(change_count).await,
            Operation::OverlapCorrections => self.overlap_corrections().await,
            Operation::MoveRecords => self.move_records().await,
            Operation::WithdrawRecords { tap_index } => self.withdraw_records(tap_index).await,
            Operation::FillRaftLog => self.fill_raft_log().await,
            Operation::ReassignRoles => self.reassign_roles().await,
            Operation::TakeBackup => retry_until_success(|| self.take_backup()).await,
        }
        tracing::info!("finished {operation:?}");
        Ok(())
    }

    async fn take_backup(&self) -> Result<()> {
        let started_at_ms = self.world.lock().now_ms;
        let mut backup = Backup {
            started_at_ms,
            state_version: 0,
            files: Vec::new(),
        };
        if self.scenario.object_store.is_some() {
            backup.state_version = self.client.fetch_state().await?.version;
            self.world.lock().backup = Some(backup);
            return Ok(());
        }
        copy_backup_files(&self.client, true, |path, content| {
            backup.files.push((path.to_owned(), content.to_vec()));
            Ok(())
        })
        .await?;
        self.world.lock().backup = Some(backup);
        Ok(())
    }

    async fn fill_raft_log(&self) {
        const COMMAND_COUNT: usize = 1400;
        const CONCURRENT_COMMAND_COUNT: usize = 50;
        let propose = |_| retry_until_success(|| self.discard_dry_run(0));
        stream::iter(0..COMMAND_COUNT)
            .for_each_concurrent(CONCURRENT_COMMAND_COUNT, propose)
            .await;
        self.world.lock().count_event("FillRaftLog");
    }

    async fn reassign_roles(&self) {
        let mut random = self.world.lock().random.fork();
        for _ in 0..3 {
            let state = retry_until_success(|| async { Ok(self.client.fetch_state().await?) }).await;
            let mut nodes: Vec<_> = state.membership.members.keys().copied().collect();
            random.shuffle(&mut nodes);
            let [former, successor, ..] = nodes[..] else { continue };
            let result = self
                .propose_change(MembershipCommand::ReplaceVoter { former, successor })
                .await;
            tracing::info!("replacing voter {former} by {successor}: {result:?}");
            // Three nodes must remain, even if a fault destroys one meanwhile.
            if state.membership.select_nodes(|member| !member.is_draining).count() > MIN_NODE_COUNT + 1
                && self.scenario.has_spare_node()
            {
                for is_draining in [true, false] {
                    let command = MembershipCommand::SetDraining {
                        nodes: vec![former],
                        is_draining,
                    };
                    let result = self.propose_change(command).await;
                    tracing::info!("setting is_draining of {former} to {is_draining}: {result:?}");
                    sleep(Duration::from_millis(random.u64(..3000))).await;
                }
            }
        }
        self.world.lock().count_event("ReassignRoles");
    }

    async fn change_rules(&self, change_count: u64) {
        let mut random = self.world.lock().random.fork();
        let settings = self.scenario.trace.settings();
        for variant in 1..=change_count {
            let modes = [
                RuleChangeMode::Activate,
                RuleChangeMode::Reclassify,
                RuleChangeMode::DryRun { id: variant },
            ];
            let from_ms = align_down(settings.start_ms + random.u64(..settings.duration_ms), INTERVAL_MS);
            let until_ms = random.bool().then(|| from_ms + random.u64(1..4) * INTERVAL_MS);
            let text = self.scenario.format_rules_variant(variant);
            let result = self
                .propose_rules(choose_value(&mut random, &modes), text, Some(from_ms), until_ms)
                .await;
            tracing::info!("rules variant {variant} from {from_ms} until {until_ms:?}: {result:?}");
            sleep(Duration::from_millis(random.u64(..3000))).await;
            retry_until_success(|| self.discard_dry_run(variant)).await;
        }
        if self.scenario.features.restores_true_rules {
            let text = self.scenario.trace.format_rules();
            retry_until_success(|| self.propose_rules(RuleChangeMode::Reclassify, text.clone(), None, None)).await;
        }
        self.world.lock().count_event("ChangeRules");
    }

    async fn overlap_corrections(&self) {
        const VARIANT: u64 = 100;
        let has_late_correction = || self.world.lock().processing.has_late_correction();
        while self.world.lock().now_ms < self.scenario.fault_duration_ms + OVERLAP_EXTENSION_MS {
            if has_late_correction() {
                let text = self.scenario.format_rules_variant(VARIANT);
                let result = self
                    .propose_rules(RuleChangeMode::DryRun { id: VARIANT }, text, None, None)
                    .await;
                tracing::info!("dry run beside a correction: {result:?}");
                while has_late_correction() {
                    sleep(RETRY_DELAY).await;
                }
                retry_until_success(|| self.discard_dry_run(VARIANT)).await;
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn discard_dry_run(&self, id: u64) -> Result<()> {
        Ok(self
            .client
            .propose(Command::Processing(ProcessingCommand::DiscardDryRun { id }))
            .await?)
    }

    /// Without `from_ms`, the change covers the whole retained log.
    async fn propose_rules(
        &self,
        mode: RuleChangeMode,
        text: String,
        from_ms: Option<u64>,
        until_ms: Option<u64>,
    ) -> Result<()> {
        let state = self.client.fetch_state().await?;
        let from_ms = from_ms.unwrap_or_else(|| get_reclassifiable_from_ms(&state));
        self.world.lock().processing.record_rules(&text);
        let change_index = state.processing.rules.change_count;
        let change = RuleChange {
            change_index,
            mode,
            text: text.into(),
            from_ms,
            until_ms,
        };
        self.client
            .propose(Command::Processing(ProcessingCommand::ChangeRules(change)))
            .await?;
        Ok(())
    }

    async fn remove_node(&self, machine: MachineIndex) {
        let name = format_node_name(machine);
        while !self.world.lock().have_all_nodes_joined {
            sleep(RETRY_DELAY).await;
        }
        retry_until_success(|| async {
            // The node has a new identity if its disk was replaced meanwhile.
            let node = self
                .client
                .fetch_state()
                .await?
                .membership
                .find_node(&name)
                .context("the node is no member")?;
            self.propose_change(MembershipCommand::PrepareRemoval(vec![node]))
                .await?;
            find_drain_blocker(&self.client, &[node].into())
                .await?
                .map_or(Ok(()), |blocker| bail!(blocker))
        })
        .await;
        let mut world = self.world.lock();
        world.destroyed_nodes.insert(machine);
        world.count_event("RemoveNode");
    }

    async fn propose_change(&self, command: MembershipCommand) -> Result<()> {
        Ok(self.client.propose(Command::Membership(command)).await?)
    }

    /// Recovers from lost machines, and tells the world whenever the cluster could survive the loss of another disk.
    pub async fn monitor_cluster(self) -> Result<()> {
        loop {
            sleep(2 * RETRY_DELAY).await;
            let started_at_ms = self.world.lock().now_ms;
            let result = self.restore_redundancy().await;
            let mut world = self.world.lock();
            match result {
                Ok(()) => (world.redundant_at_ms, world.redundancy_blocker) = (started_at_ms, String::new()),
                Err(error) => world.redundancy_blocker = format!("{error:#}"),
            }
        }
    }

    /// Fails with the reason why the loss of another disk could lose data or the quorum.
    async fn restore_redundancy(&self) -> Result<()> {
        let is_zone_lost = self.scenario.features.disaster == Some(DisasterKind::ZoneLoss);
        let destroyed_machines = self.world.lock().destroyed_nodes.clone();
        if is_zone_lost && !destroyed_machines.is_empty() {
            ensure!(
                self.world.lock().are_reports_final,
                "the operator waits for the reports"
            );
        }
        let voters = match self.client.fetch_voters().await {
            Ok(list) => list.voters,
            Err(_) => return self.force_quorum().await,
        };
        let state = self.client.fetch_state().await?;
        self.correct_clocks_for_seal(&state).await;
        self.world.lock().have_all_nodes_joined |= state.membership.members.len() == self.scenario.node_count;
        self.world.lock().voters.clone_from(&voters);
        let find_node = |&machine: &_| state.membership.find_node(&format_node_name(machine));
        let destroyed_nodes: Vec<_> = destroyed_machines.iter().filter_map(find_node).collect();
        if !destroyed_nodes.is_empty() {
            self.propose_change(MembershipCommand::Remove(destroyed_nodes)).await?;
            bail!("a destroyed node was a member");
        }
        ensure!(
            voters.iter().all(|voter| state.membership.is_up(*voter)),
            "a voter is not a running member"
        );
        if self.scenario.features.may_lose_data()
            && let (_, Some(loss)) = fetch_storage_status(&self.client).await?
        {
            return self.release_loss(loss).await;
        }
        for stream in state
            .streams
            .taps
            .keys()
            .filter_map(|tap| Some(state.streams.find_unsealed_stream(*tap)?.0))
        {
            let world = self.world.lock();
            let start_index = world
                .history
                .partition_point(|entry| entry.time_ms <= world.data_lost_at_ms);
            ensure!(
                has_announced_prefix(&world.history[start_index..], stream),
                "stream {stream} is idle"
            );
        }
        let mut replication = fetch_replication_status(&self.client).await?;
        replication.missing_archive_copy_count =
            splitpath_archive::count_missing_archive_copies(&self.client, &state).await;
        ensure!(
            replication.is_fully_replicated() && replication.unreachable_nodes.is_empty(),
            "{replication:?}"
        );
        ensure!(
            splitpath_archive::is_archive_replicated(&self.client, &state).await,
            "reports lack copies"
        );
        if self.scenario.features.has_zones && destroyed_machines.is_empty() {
            let status = get_zone_status(&state, &self.client.fetch_voters().await?, &replication)
                .context("a zone has not joined")?;
            ensure!(status.survives_zone_loss, "{status}");
        }
        Ok(())
    }

    /// The seal of a fenced stream after a loss waits while the nodes' clocks disagree.
    async fn correct_clocks_for_seal(&self, state: &ClusterState) {
        let is_due = self.world.lock().now_ms >= self.scenario.fault_duration_ms + OVERRIDE_DELAY_MS;
        if is_due
            && (state.streams.streams.values()).any(|stream| stream.status == StreamStatus::Fenced)
            && (self.client.fetch_clock().await).is_ok_and(|clock| clock.get_checked_time_ms(true).is_err())
        {
            self.world.lock().correct_node_clocks(self.scenario.node_count);
        }
    }

    async fn release_loss(&self, loss: BlockingLoss) -> Result<()> {
        self.world.lock().record_release(&loss);
        let BlockingLoss { lost, start_ms, notes } = loss;
        tracing::info!("releasing {lost:?} from {start_ms}: {notes:?}");
        self.world.lock().count_event(RELEASE_EVENT);
        self.client
            .propose(Command::Processing(ProcessingCommand::ReleaseLostData {
                lost,
                start_ms,
                notes,
            }))
            .await?;
        bail!("data was lost")
    }

    /// Uses the override only where it is documented as necessary: a voter is lost, and another one has restarted.
    async fn force_quorum(&self) -> Result<()> {
        let diagnosis = QuorumDiagnosis::fetch(&self.client).await;
        let explanation = diagnosis.to_string();
        let is_due = self.world.lock().now_ms >= self.scenario.fault_duration_ms + OVERRIDE_DELAY_MS;
        if is_due
            && ["restarted", "force-quorum"]
                .iter()
                .all(|word| explanation.contains(word))
        {
            let current_time_ms = self.world.lock().correct_node_clocks(self.scenario.node_count);
            let result = async {
                let plan = diagnosis.plan_override(&self.client).await?;
                plan.force_voters(&self.client, current_time_ms).await
            };
            let result = result.await;
            // The override can take effect although its response is lost, but not if it is refused.
            let is_refused =
                (result.as_ref()).is_err_and(|error| !error.downcast_ref().is_some_and(RpcError::is_unreachable));
            let event = if is_refused {
                "refused ForceQuorum"
            } else {
                "ForceQuorum"
            };
            self.world.lock().count_event(event);
            result?;
        }
        bail!(explanation)
    }
}

/// Returns whether nodes know that every batch sent before `events` is saved. Repair covers only such batches.
///
/// That takes two round trips: one that saves those batches, and one whose request announces it.
pub(crate) fn has_announced_prefix(events: &[TimedEvent], expected_stream: StreamId) -> bool {
    let mut events = events.iter().map(|entry| &entry.event);
    (0..2).all(|_| {
        let saved_event = events.find_map(|event| match *event {
            Event::BatchSent { stream, sequence, .. } if stream == expected_stream => {
                Some(Event::BatchSaved { stream, sequence })
            }
            _ => None,
        });
        events.any(|event| Some(event) == saved_event.as_ref())
    })
}
