//! The model test of input: simulated routers with ground truth, whose messages reach the real sources by any route.
//!
//! A measured interval must be exact, healthy input must be unmarked, and the order of files must change no mark.

mod backend;
mod checks;
mod cluster_backend;
mod declaration;
mod driver;
mod export;
mod file_plan;
mod host;
mod link;
mod live_plan;
mod memory_backend;
mod plan;
mod saved_log;
mod stream;
mod traffic;

use crate::SimulationOutcome;
use crate::process::create_paused_runtime;
use anyhow::{Context, Result};
use checks::check_statement;
use cluster_backend::ClusterBackend;
use driver::{Observations, run_plan};
use host::ModelHost;
use link::SimulatedLink;
use memory_backend::MemoryBackend;
use plan::{DeliveryPlan, Step};
use splitpath_record::time::DAY_MS;
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Arc;
use std::time::Duration;
use stream::MINUTE_MS;

/// The simulated time after which a seed has stalled.
const SEED_TIMEOUT: Duration = Duration::from_millis(DAY_MS / 8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum InputSelection {
    /// Each exporter has a true profile
    Declared,
    /// No exporter has a profile
    Undeclared,
}

#[derive(Clone, Copy, Debug)]
pub struct InputModel {
    pub selection: InputSelection,
    /// The taps save to three real nodes, which takes far longer.
    pub has_real_nodes: bool,
}

#[derive(Clone, Copy, Debug)]
struct InputKind {
    is_declared: bool,
    /// Every message is delivered, and no router fails. Undeclared healthy input is plain.
    is_healthy: bool,
}

impl InputModel {
    /// Returns what `seed` contains, such as `is_healthy: true` and `transport: Some(Pipe)`.
    pub fn describe_features(self, seed: u64) -> String {
        let (link, plan) = self.generate_seed(seed);
        list_features(&link, &plan).join(", ")
    }

    pub fn run_seed(self, seed: u64) -> SimulationOutcome {
        let result = catch_unwind(|| self.check_seed(seed)).unwrap_or_else(|_| Err(anyhow::anyhow!("a tap panicked")));
        result.unwrap_or_else(|error| SimulationOutcome {
            failures: vec![format!("{error:#}")],
            ..SimulationOutcome::default()
        })
    }

    fn generate_seed(self, seed: u64) -> (SimulatedLink, DeliveryPlan) {
        let mut random = fastrand::Rng::with_seed(seed);
        let link = SimulatedLink::generate(&mut random, self.selection);
        let plan = DeliveryPlan::generate(&mut random, &link);
        (link, plan)
    }

    fn check_seed(self, seed: u64) -> Result<SimulationOutcome> {
        let (link, mut plan) = self.generate_seed(seed);
        let features = list_features(&link, &plan);
        tracing::info!("{}", features.join(", "));
        link.streams.iter().for_each(|stream| tracing::info!("{stream:?}"));
        let observations = self.observe_plan(seed, &link, &plan)?;
        let mut verdict = check_statement(&observations.statements.actual, &link, &observations);
        let needed_rules = Vec::from_iter((observations.statements.without_rule.iter()).filter_map(
            |(rule, statement)| {
                let failure_count = check_statement(statement, &link, &observations).failures.len();
                (verdict.failures.is_empty() && failure_count > 0).then(|| (format!("fails without rule: {rule:?}"), 1))
            },
        ));
        if plan.is_order_free {
            fastrand::Rng::with_seed(seed).shuffle(&mut plan.steps);
            let reordered = self.observe_plan(seed, &link, &plan)?;
            verdict.failures.extend(checks::compare_marks(
                &observations.statements.actual,
                &reordered.statements.actual,
            ));
        }
        let mut statistics = BTreeMap::from_iter(features.into_iter().map(|feature| (feature, 1)));
        statistics.extend((verdict.blind_spots.iter()).map(|blind_spot| (format!("blind spot: {blind_spot:?}"), 1)));
        statistics.extend(needed_rules);
        statistics.insert("measured intervals".into(), verdict.measured_count);
        statistics.insert("partial intervals".into(), verdict.partial_count);
        statistics.insert("refused commands".into(), observations.refusals.len() as u64);
        Ok(SimulationOutcome {
            failures: verdict.failures,
            history_hash: xxhash_rust::xxh3::xxh3_64(format!("{:?}", observations.statements.actual).as_bytes()),
            statistics,
        })
    }

    fn observe_plan(self, seed: u64, link: &SimulatedLink, plan: &DeliveryPlan) -> Result<Observations> {
        let first_step_ms = plan
            .steps
            .first()
            .map_or(stream::EXPORT_MS.end, |&(time_ms, _)| time_ms);
        let run = async {
            let clock = Arc::new(ModelHost::new(first_step_ms - MINUTE_MS / 4, seed));
            match self.has_real_nodes {
                true => run_plan(link, plan, &ClusterBackend::start(clock.clone(), link).await?, clock).await,
                false => run_plan(link, plan, &MemoryBackend::new(link), clock).await,
            }
        };
        let result = create_paused_runtime(seed).block_on(async { tokio::time::timeout(SEED_TIMEOUT, run).await });
        result.context("the seed has stalled")?
    }
}

fn list_features(link: &SimulatedLink, plan: &DeliveryPlan) -> Vec<String> {
    let mut features = std::collections::BTreeSet::from([
        format!("is_healthy: {}", link.kind.is_healthy),
        format!("transport: {:?}", plan.transport),
        format!("shares_domain_id: {}", link.shares_domain_id()),
        format!("is_order_free: {}", plan.is_order_free),
    ]);
    for stream in &link.streams {
        features.extend([
            format!("version: {}", stream.version),
            format!("counters: {:?}", stream.counters),
            format!("numbering: {:?}", stream.numbering),
            format!("meters: {:?}", stream.meters),
        ]);
        let events = [
            ("restart", stream.restart.is_some()),
            (
                "clock behind",
                stream.restart.as_ref().is_some_and(|restart| restart.clock_lag_ms > 0),
            ),
            ("clock step", stream.clock_step.is_some()),
            ("failure", stream.failure_ms.is_some()),
            ("rate change", stream.rate_change.is_some()),
            ("idle time", !stream.idle_ms.is_empty()),
        ];
        features.extend(
            events
                .iter()
                .filter(|(_, is_present)| *is_present)
                .map(|(name, _)| format!("router: {name}")),
        );
    }
    let wraps = |message: &export::ExportedMessage| message.sequences[1] < message.sequences[0];
    features.extend(link.messages.iter().any(wraps).then(|| "router: sequence wrap".into()));
    features.extend(plan.steps.iter().filter_map(|(_, step)| match step {
        Step::StopTap { kind, .. } => Some(format!("stop: {kind:?}")),
        Step::SendFiles(command) if command.crash_delay_ms.is_some() => Some("step: crashed command".into()),
        Step::SendFiles(_) => Some("step: files".into()),
        Step::Withdraw(_) => Some("step: withdrawal".into()),
        Step::SendText(_) => Some("step: text".into()),
        Step::LoseBatch(_) => Some("step: lost batch".into()),
        _ => None,
    }));
    features.into_iter().collect()
}
