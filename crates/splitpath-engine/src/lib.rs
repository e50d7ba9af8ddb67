//! Turns saved batches into published reports.
//!
//! Every node is a *holder*, which hashes the batches in its log and serves them by partition, and an *owner*, which
//! joins and counts its partitions. The Raft leader is also the *coordinator*, which plans the work, sums the owners'
//! commits and publishes closed hours. As a *corrector*, a node joins past records again. All roles derive their work
//! from the replicated state alone, so recovery and rebalancing need no path of their own.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod breakdown;
mod breakdown_protocol;
mod catalog;
mod closing;
mod config;
mod coordinator;
mod copy_lists;
mod corrector;
mod exporters;
mod holder;
mod holder_client;
mod holder_history;
mod interface_counters;
mod join_budget;
mod live_flows;
mod load;
mod networks;
mod node_client;
mod owner;
mod preconnection;
mod protocol;
mod provisional;
mod relay;
mod rule_history;
mod rules;
mod services;
mod shared_results;
mod spill_files;
mod spill_threads;
mod status;

pub use breakdown::BreakdownQuery;
pub use config::EngineConfig;
#[doc(hidden)]
pub use coordinator::benchmark::plan_reads;
pub use coordinator::moves::MoveRecords;
#[doc(hidden)]
pub use coordinator::proof::documents::list_pending_proofs;
pub use coordinator::withdrawal::{PreviewWithdrawal, WithdrawRecords};
pub use exporters::{GetLinkProof, GetOptionMappings, LinkEvidence};
pub use interface_counters::{COUNTERS_TIMEOUT, ImportCounters, MAX_COUNTER_HOUR_COUNT, ReportPolls};
pub use networks::ChangeNetworks;
pub use provisional::{fetch_link_rates, fetch_provisional_traffic};
pub use rules::{ChangeRules, DryRunResult, GetDryRun, GetRules};
pub use status::{CorrectionStatus, EngineStatus, GetStatus, TapProgress, fetch_status};

use services::Services;
use splitpath_archive::Archive;
use splitpath_control::Control;
use splitpath_join::MemoryPool;
use splitpath_runtime::{Environment, MemoryBudget, Router};
use splitpath_storage::Storage;
use std::sync::Arc;
use tokio::task::JoinSet;

/// One node's holder, owner and coordinator. Dropping it stops them.
#[must_use]
pub struct Engine {
    pub memory_budget: MemoryBudget,
    _tasks: JoinSet<()>,
}

impl Engine {
    /// Registers the handlers and starts the background tasks. Fails if `config` is invalid.
    pub fn start(
        environment: Environment,
        config: EngineConfig,
        control: Control,
        storage: Storage,
        archive: Archive,
        router: &Router,
    ) -> anyhow::Result<Self> {
        config.check_limits()?;
        let (alarms, holder_history, load, clock_samples) = Default::default();
        let report_version = tokio::sync::watch::Sender::new(environment.host.generate_random() / 2);
        let memory_budget = config.get_memory_budget(&*environment.host);
        let (spill_files, delete_spill_files) = spill_files::SpillFiles::start(environment.clone(), storage.clone());
        let services = Arc::new(Services {
            relay: relay::Relay::start(environment.clone(), control.clone(), router),
            memory_budget,
            memory_pool: MemoryPool::new(memory_budget.get_pool_bytes()),
            spill_files,
            live_join_bytes: Default::default(),
            compiled_rules: Default::default(),
            key_filters: Default::default(),
            filter_permits: live_flows::create_filter_permits(memory_budget),
            stage_progress: Default::default(),
            environment,
            config,
            control,
            storage,
            archive,
            alarms,
            holder_history,
            load,
            clock_samples,
            report_version,
        });
        breakdown::register_handler(services.clone(), router);
        rules::register_handlers(&services, router);
        live_flows::register_handler(services.clone(), router);
        let mut tasks = JoinSet::new();
        tasks.spawn(delete_spill_files);
        tasks.spawn(holder::start_holder(services.clone(), router));
        tasks.spawn(coordinator::start_coordinator(services.clone(), router));
        tasks.spawn(corrector::run_corrector(services.clone()));
        tasks.spawn(preconnection::connect_to_holders(services.clone()));
        tasks.spawn(owner::run_owner(services));
        Ok(Self {
            memory_budget,
            _tasks: tasks,
        })
    }
}
