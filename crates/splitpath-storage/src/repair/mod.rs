//! Restores two copies of all retained batches and blobs. The Raft leader collects the inventories of the nodes and
//! assigns the copies.
//!
//! Repair only adds copies and keeps no durable state, so two leaders can at worst make a third copy.

pub(crate) mod benchmark;
mod blob_locations;
pub(crate) mod deficits;
pub(crate) mod inventories;
pub(crate) mod loss;
pub(crate) mod lost_batches;
pub(crate) mod pause;
mod slow_nodes;
mod transfer;

use crate::{ReplicationStatus, Storage};
use anyhow::Result;
use deficits::{Deficit, SavedData, StoredData, find_deficits};
use futures::future::join_all;
use inventories::{NodeInventories, fetch_inventories};
use slow_nodes::SlowNodes;
use splitpath_record::NodeId;
use splitpath_runtime::Router;
use splitpath_state::object_store::ObjectStoreCommand;
use splitpath_state::processing::{ProcessingCommand, RecoveryPlan};
use splitpath_state::{ClusterState, Command, Member};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;
use transfer::plan_transfers;

const ROUND_INTERVAL: Duration = Duration::from_secs(3);
/// A loss must last this long before work is repeated for it, since read errors can be transient.
const RECOMPUTATION_DELAY: Duration = Duration::from_secs(5);
/// The pause after a round whose transfers all succeeded.
const BUSY_ROUND_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let [inventory_storage, repair_storage, status_storage] = [(); 3].map(|()| storage.clone());
    blob_locations::register_handler(storage, router);
    lost_batches::register_handlers(storage, router);
    router.register_handler(move |request| status_storage.clone().serve_status(request));
    router.register_handler(move |request| inventory_storage.clone().serve_inventory(request));
    router.register_handler(move |request| repair_storage.clone().serve_repair(request));
}

/// What the leader remembers between rounds.
#[derive(Default)]
struct Repair {
    inventories: NodeInventories,
    slow_nodes: SlowNodes,
    under_replicated_since: Option<Instant>,
    lost_since: Option<Instant>,
    /// Since when no node has had some of the uploaded data.
    unheld_since: Option<Instant>,
    /// When a transfer to or from each node last failed.
    failed_at: BTreeMap<NodeId, Instant>,
}

impl Storage {
    pub(crate) async fn run_repair(self) {
        let run_rounds = || async {
            self.replication_status.lock().take();
            let mut repair = Repair::default();
            loop {
                let result = repair
                    .run_round(&self)
                    .await
                    .inspect_err(|error| tracing::info!("repair: {error:#}"));
                tokio::time::sleep(if matches!(result, Ok(true)) {
                    BUSY_ROUND_INTERVAL
                } else {
                    self.environment.host.align_delay(ROUND_INTERVAL)
                })
                .await;
            }
        };
        self.control.run_while_leader(run_rounds).await;
    }
}

/// Commits the saved prefixes that cover `deficits`. Only a stream's own nodes know them, and those are being lost.
async fn commit_repaired_prefixes(
    storage: &Storage,
    state: &ClusterState,
    saved: &SavedData,
    deficits: &[Deficit],
) -> Result<()> {
    let mut batch_counts = BTreeMap::new();
    for deficit in deficits.iter().filter(|deficit| !deficit.holders.is_empty()) {
        if let StoredData::Batches { stream, sequences } = &deficit.data {
            let count = batch_counts.entry(*stream).or_default();
            *count = sequences.get_bounds().end.min(saved.batch_counts[stream]).max(*count);
        }
    }
    storage
        .commit_prefixes(state, |stream| batch_counts.get(&stream).copied().unwrap_or(0))
        .await
}

impl Repair {
    /// Returns whether it changed anything.
    async fn run_round(&mut self, storage: &Storage) -> Result<bool> {
        let state = storage.control.get_state();
        let saved = SavedData::new(
            &state,
            storage.wait_for_manifest_indexes(&state).await,
            &self.inventories,
        );
        let inventories = fetch_inventories(&storage.environment, &state).await;
        *storage.additional_holders.lock() = blob_locations::list_additional_holders(&inventories);
        let state = storage.control.fetch_state().await?;
        let previous_inventories = std::mem::replace(&mut self.inventories, inventories);
        self.slow_nodes
            .record_round(&state.membership, previous_inventories, &self.inventories);
        let manifests = storage.wait_for_manifest_indexes(&state).await;
        let mut deficits = find_deficits(&state, &manifests, &saved, &self.inventories);
        let lacks_data = deficits
            .iter()
            .any(|deficit| deficit.is_urgent && deficit.holders.is_empty());
        storage.control.set_lacks_urgent_data(lacks_data);
        let mut status = ReplicationStatus::new(&state, &self.inventories, &deficits);
        let has_every_inventory = status.unreachable_nodes.is_empty();
        let lost = storage
            .find_lost_data(&state, &manifests, &saved, &self.inventories, &deficits)
            .await;
        let is_recovering = match &lost {
            Ok(Some(lost)) if has_every_inventory => storage.recover_backup_blobs(&state, lost).await,
            _ => false,
        };
        if is_recovering {
            status.alarms.push(loss::RECOVERY_ALARM.to_owned());
        } else if let Ok(Some(lost)) = &lost
            && let Ok(Some(loss)) = storage.describe_loss(&state, &self.inventories, lost.clone()).await
        {
            status.alarms.extend(loss.list_alarms());
        }
        *storage.replication_status.lock() = Some(status);
        let lost = lost?.filter(|lost| loss::list_unreadable_nodes(&state, &self.inventories, lost).is_empty());
        let lost = lost.or_else(|| loss::find_replaceable_results(&state, &manifests, &self.inventories, &deficits));
        let stored = loss::find_adoptable_objects(&state, &manifests, &deficits);
        let stored = Some(stored).filter(|stored| has_every_inventory && !stored.is_empty());
        self.unheld_since = stored.as_ref().map(|_| self.unheld_since.unwrap_or_else(Instant::now));
        if let Some(stored) = stored.filter(|_| {
            self.unheld_since
                .is_some_and(|since| since.elapsed() >= RECOMPUTATION_DELAY)
        }) {
            tracing::warn!("no node has {stored}, so they are now read from the object store");
            let command = ObjectStoreCommand::AdoptObjects(stored);
            storage.control.propose(Command::ObjectStore(command)).await?;
            return Ok(true);
        }
        // Work that is repeated must find what the store has.
        let lost = lost.filter(|_| self.unheld_since.is_none() && !is_recovering);
        self.lost_since = lost.as_ref().map(|_| self.lost_since.unwrap_or_else(Instant::now));
        if let Some(lost) = lost
            && self
                .lost_since
                .is_some_and(|since| since.elapsed() >= RECOMPUTATION_DELAY)
            && let plan @ RecoveryPlan::Recompute { .. } = lost.plan_recovery(&state)
            && loss::find_released_until_ms(&state, &lost).is_none()
        {
            tracing::warn!(?lost, ?plan, "continuing without lost data that can be recomputed");
            storage
                .control
                .propose(Command::Processing(ProcessingCommand::RecomputeLostData(lost)))
                .await?;
            return Ok(true);
        }
        if deficits.is_empty() {
            self.under_replicated_since = None;
            self.failed_at.clear();
            return Ok(false);
        }
        if let Err(error) = commit_repaired_prefixes(storage, &state, &saved, &deficits).await {
            tracing::info!("repair: {error:#}");
        }
        if storage.repair_pause.lock().is_active(&state, Instant::now()) {
            return Ok(false);
        }
        for deficit in &mut deficits {
            deficit.holders.sort_by_key(|node| self.failed_at.get(node));
        }
        let duration = self.under_replicated_since.get_or_insert_with(Instant::now).elapsed();
        let is_due = has_every_inventory || duration >= Duration::from_millis(storage.config.repair_delay_ms);
        let needs_copy =
            |deficit: &&Deficit| (is_due || deficit.is_urgent) && !self.slow_nodes.may_hold_data(&state, &deficit.data);
        self.run_transfers(storage, &state, deficits.iter().filter(needs_copy).collect())
            .await
    }

    async fn run_transfers(
        &mut self,
        storage: &Storage,
        state: &ClusterState,
        deficits: Vec<&Deficit>,
    ) -> Result<bool> {
        let get_usage = |node: &NodeId| self.inventories.get(node).map(|inventory| inventory.log.usage);
        let mut destinations: Vec<_> = state.membership.select_nodes(Member::is_active).collect();
        destinations.retain(|node| get_usage(node).is_some_and(|usage| !usage.is_full()));
        destinations.sort_by_key(|node| {
            (
                self.failed_at.get(node),
                get_usage(node).map(|usage| usage.get_used_bytes()),
            )
        });
        let transfers = plan_transfers(deficits.into_iter(), &destinations, state);
        let results = join_all(
            transfers
                .iter()
                .map(|transfer| storage.call_node(transfer.node, transfer, Vec::new())),
        )
        .await;
        let mut outcome = Ok(!transfers.is_empty());
        for (transfer, result) in transfers.iter().zip(results) {
            if let Err(error) = result {
                self.failed_at
                    .extend([transfer.node, transfer.source].map(|node| (node, Instant::now())));
                outcome = Err(error);
            }
        }
        outcome
    }
}
