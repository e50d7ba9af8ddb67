//! The cluster, traffic and settings that a seed selects.

use crate::events::DisasterKind;
use crate::events::Operation;
use crate::export::encode_bursts;
use crate::file_tap::SimulatedFiles;
use crate::input::{generate_oversized_input, read_groups, sum_bytes_by_period};
use crate::live_tap::SimulatedLiveInput;
use crate::machine::MachineIndex;
use crate::object_store::SimulatedStore;
use crate::random::choose_value;
use crate::resending_source::{ResendingSource, choose_intervals};
use fastrand::Rng;
use splitpath_engine::EngineConfig;
use splitpath_generator::{GeneratorSource, LateSource, Lateness, Trace, TraceSettings};
use splitpath_history::Expectation;
use splitpath_limits::Limits;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{JoinSettings, Source};
use splitpath_state::membership::NodeProfile;
use splitpath_storage::StorageConfig;
use splitpath_tap::{TapConfig, WatermarkOptions};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

/// The longest part of `fault_duration_ms` over which a tap spreads its records.
pub(crate) const MAX_SEND_PERCENT: u64 = 90;
const MINUTE_MS: u64 = 60_000;
/// A ledger stores each running total up to twice. Retention cannot free those, and no limit scales them down.
const STORED_TOTAL_BYTES: u64 = 2 * 48;
/// The cluster never shrinks below this.
pub(crate) const MIN_NODE_COUNT: usize = 3;
/// The node in this zone only votes.
const VOTE_ONLY_ZONE: &str = "v";

pub(crate) struct Scenario {
    pub features: ScenarioFeatures,
    pub founder_count: usize,
    /// The nodes beyond `founder_count` join at random times.
    pub node_count: usize,
    /// Faults start before this time, and the recovery phase follows.
    pub fault_duration_ms: u64,
    pub trace: Arc<Trace>,
    pub taps: Vec<TapConfig>,
    /// By tap index.
    pub lateness: Vec<Option<Lateness>>,
    /// By tap index, the intervals that the tap sends a second time.
    pub resent_ms: Vec<Option<std::ops::Range<u64>>>,
    /// By tap index. The other taps read a finite source.
    pub live_inputs: Vec<Option<Arc<SimulatedLiveInput>>>,
    /// By tap index, the same records as files. A tap that is not live reads those.
    pub files: Vec<Option<SimulatedFiles>>,
    /// By tap index and start of the hour.
    pub input_bytes: Vec<BTreeMap<u64, i128>>,
    /// The same by the start of the interval.
    pub interval_bytes: Vec<BTreeMap<u64, i128>>,
    /// The zone of each machine as a letter. Empty if the cluster has no zones.
    pub zone_letters: &'static str,
    pub limits: Limits,
    /// With their start times.
    pub operations: Vec<(u64, Operation)>,
    pub storage: StorageConfig,
    pub engine: EngineConfig,
    pub object_store: Option<SimulatedStore>,
    pub expectation: Expectation,
}

/// Returns the true label for one of [`Scenario::format_rules_variant`].
pub(crate) fn strip_variant(label: &str) -> &str {
    let is_variant = |prefix: &str| {
        prefix
            .strip_prefix('v')
            .is_some_and(|variant| variant.parse::<u64>().is_ok())
    };
    label
        .split_once('-')
        .filter(|(prefix, _)| is_variant(prefix))
        .map_or(label, |(_, true_label)| true_label)
}

pub(crate) fn format_node_name(machine: usize) -> String {
    format!("node-{machine}")
}

/// The optional parts of a scenario. They combine freely.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ScenarioFeatures {
    has_late_records: bool,
    pub has_retirement: bool,
    has_rule_changes: bool,
    /// The last rule change puts the rules of the ground truth in force for the whole retained log.
    pub restores_true_rules: bool,
    has_shedding: bool,
    pub has_withdrawals: bool,
    /// A link then has other records than its tap's input, so only the reference model knows its bytes.
    pub has_moves: bool,
    /// The log expires during the run, by age or by disk budget.
    pub has_short_retention: bool,
    /// Faults may destroy every copy of data that cannot be recomputed, so that the operator must release it.
    pub has_total_loss: bool,
    /// One node fails, a second may be slow, and nothing else happens, so the latency targets apply.
    pub is_single_failure: bool,
    pub has_zones: bool,
    /// The first tap, and perhaps others, receives datagrams into a spool.
    has_live_taps: bool,
    /// Each live tap is a pair of standbys.
    pub has_standbys: bool,
    /// The first tap begins with input that exceeds the limits.
    pub has_oversized_input: bool,
    pub disaster: Option<DisasterKind>,
}

impl ScenarioFeatures {
    pub fn generate(random: &mut Rng) -> Self {
        // A third of the seeds has no cause for corrections, so version 1 of each hour must be the ground truth.
        let probability = choose_value(random, &[0.0, 0.3, 0.8]);
        let [
            has_late_records,
            has_retirement,
            has_rule_changes,
            has_shedding,
            has_short_retention,
        ] = std::array::from_fn(|_| random.f64() < probability);
        let is_single_failure = probability == 0.0 && random.u8(..4) == 0;
        let disasters = [DisasterKind::ZoneLoss, DisasterKind::TapSiteLoss, DisasterKind::Restore];
        let mut draw_feature = |probability| random.f64() < probability && !is_single_failure;
        let [
            has_disaster,
            has_zones,
            has_live_taps,
            has_standbys,
            has_oversized_input,
        ] = [0.25, 0.2, 0.4, 0.5, 0.3].map(&mut draw_feature);
        let disaster = has_disaster.then(|| choose_value(random, &disasters));
        let is_zone_lost = disaster == Some(DisasterKind::ZoneLoss);
        // No mark covers late records in batches that the control state does not know. A restore also undoes
        // operations.
        let is_exact = disaster.is_none() || is_zone_lost;
        Self {
            has_late_records: has_late_records && is_exact,
            has_retirement: has_retirement && is_exact,
            has_rule_changes,
            restores_true_rules: !has_rule_changes || random.bool(),
            has_shedding,
            has_withdrawals: random.f64() < probability / 2.0 && is_exact,
            has_moves: false,
            has_short_retention,
            has_total_loss: random.f64() < probability / 4.0 && disaster.is_none(),
            is_single_failure,
            has_zones: is_zone_lost || has_zones && disaster != Some(DisasterKind::TapSiteLoss),
            has_live_taps,
            has_standbys: has_live_taps && is_exact && (has_standbys || is_zone_lost),
            has_oversized_input: has_live_taps && has_oversized_input && !has_short_retention,
            disaster,
        }
    }

    /// Whether the operator may have to release lost data.
    pub fn may_lose_data(self) -> bool {
        self.has_total_loss || self.has_destructive_disaster()
    }

    pub fn has_destructive_disaster(self) -> bool {
        matches!(self.disaster, Some(DisasterKind::TapSiteLoss | DisasterKind::Restore))
    }

    fn allows_corrections(self) -> bool {
        self.has_late_records
            || self.has_retirement
            || self.has_rule_changes
            || self.has_shedding
            || self.has_withdrawals
            || self.has_destructive_disaster()
    }
}

impl Scenario {
    pub fn add_moves(&mut self, random: &mut Rng) {
        self.features.has_moves = true;
        self.expectation.allows_corrections = true;
        for _ in 0..2 {
            (self.operations).push((random.u64(..self.fault_duration_ms), Operation::MoveRecords));
        }
    }

    pub fn generate(random: &mut Rng) -> Self {
        let features = ScenarioFeatures::generate(random);
        let zone_letters = if features.has_zones {
            choose_value(random, &["ababv", "ababv", "abababv", "abcabc", "abc"])
        } else {
            ""
        };
        let (founder_count, joining_count) = match features.disaster {
            _ if features.has_zones => (zone_letters.len(), 0),
            Some(DisasterKind::TapSiteLoss) => (7, 0),
            _ => (
                choose_value(random, &[3, 3, 3, 4, 4, 5, 6]),
                choose_value(random, &[0, 0, 0, 1, 2]),
            ),
        };
        let divisor = if features.has_oversized_input {
            Limits::MAX_DIVISOR
        } else {
            choose_value(random, &[1, 64, Limits::MAX_DIVISOR])
        };
        let trace = Arc::new(Trace::new(generate_trace_settings(random)).expect("the trace settings are in range"));
        let expectation = Expectation {
            tap_names: trace.tap_names().to_vec(),
            join_window_ms: JoinSettings::default().join_window_ms,
            report_json: trace.compute_truth().format_report(),
            allows_skipped_numbers: false,
            allows_corrections: features.allows_corrections(),
        };
        let mut scenario = Self {
            features,
            founder_count,
            node_count: founder_count + joining_count,
            fault_duration_ms: {
                // Without this draw, every seed would select another scenario than in the recorded runs.
                random.usize(1..=2);
                random.u64(10_000..30_000)
            },
            trace,
            taps: Vec::new(),
            lateness: Vec::new(),
            resent_ms: Vec::new(),
            live_inputs: Vec::new(),
            files: Vec::new(),
            input_bytes: Vec::new(),
            interval_bytes: Vec::new(),
            zone_letters,
            limits: Limits::DEFAULT.scale_down(divisor),
            operations: Vec::new(),
            storage: generate_storage_config(random, features),
            engine: generate_engine_config(random, features),
            object_store: None,
            expectation,
        };
        (0..scenario.trace.tap_names().len()).for_each(|tap_index| scenario.add_tap(random, tap_index));
        scenario.add_operations(random);
        scenario
    }

    /// Returns a comment that makes the first control state exceed the smallest budget, until the rules have left it.
    pub fn format_rules_padding(&self) -> String {
        let is_smallest = self.limits == Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR);
        "#".repeat(if is_smallest { self.limits.max_state_bytes } else { 0 })
    }

    fn add_tap(&mut self, random: &mut Rng, tap_index: usize) {
        let send_duration_ms =
            self.fault_duration_ms * choose_value(random, &[1, 50, 70, MAX_SEND_PERCENT, MAX_SEND_PERCENT]) / 100;
        let record_count = self.trace.compute_tap_truth(tap_index).record_count;
        let is_live = self.features.has_live_taps && (tap_index == 0 || random.bool());
        self.taps.push(TapConfig {
            is_live,
            home_node: random.bool().then(|| format_node_name(tap_index)),
            records_per_second: NonZeroU64::new(record_count * 1000 / send_duration_ms).filter(|_| !is_live),
            max_batch_records: choose_value(random, &[20, 200]),
            batch_interval: Duration::from_millis(choose_value(random, &[100, 250, 500])),
            startup_timeout: None,
            watermark: WatermarkOptions {
                until_ms: is_live.then(|| self.trace.get_final_watermark_ms()),
                ..WatermarkOptions::default()
            },
            max_extra_delay_ms: 300_000,
            ..TapConfig::new(&self.trace.tap_names()[tap_index])
        });
        let is_withdrawn = self.features.has_withdrawals && (tap_index == 0 || random.bool());
        self.resent_ms
            .push(is_withdrawn.then(|| choose_intervals(random, self.trace.settings())));
        if is_withdrawn {
            self.operations.push((
                random.u64(..self.fault_duration_ms),
                Operation::WithdrawRecords { tap_index },
            ));
        }
        self.lateness
            .push((self.features.has_late_records && random.bool()).then(|| Lateness {
                divisor: choose_value(random, &[3, 31, 211]),
                delay_ms: random.u64(..self.trace.settings().duration_ms / 2),
            }));
        let mut groups = read_groups(self.create_source(tap_index), choose_value(random, &[3, 10]));
        if self.features.has_oversized_input && tap_index == 0 {
            groups.splice(..0, generate_oversized_input(random, self.trace.settings().start_ms));
        }
        let has_other_order = self.lateness[tap_index].is_some() || self.features.is_single_failure;
        let has_files = self.trace.settings().seed.is_multiple_of(3) && (is_live || !has_other_order);
        let is_export = self.trace.settings().seed.is_multiple_of(2);
        self.files
            .push(has_files.then(|| SimulatedFiles::new(&groups, is_export)));
        if let Some(budget_bytes) = self
            .storage
            .disk_budget_bytes
            .as_mut()
            .filter(|_| has_files && is_export)
        {
            *budget_bytes += record_count * STORED_TOTAL_BYTES;
        }
        self.input_bytes.push(sum_bytes_by_period(&groups, HOUR_MS));
        self.interval_bytes.push(sum_bytes_by_period(&groups, INTERVAL_MS));
        let create_input = || SimulatedLiveInput {
            bursts: encode_bursts(random, &groups, send_duration_ms),
            duration_ms: send_duration_ms,
            has_saved_input: false.into(),
            max_spool_bytes: choose_value(random, &[64 << 10, 256 << 10, 16 << 20]),
            standby_machine: self
                .features
                .has_standbys
                .then_some((tap_index + 1) % self.founder_count),
        };
        self.live_inputs.push(is_live.then(create_input).map(Arc::new));
    }

    fn add_operations(&mut self, random: &mut Rng) {
        let tap_index = random.usize(..self.taps.len());
        let duration_ms = random.u64(..self.fault_duration_ms / 2);
        if self.features.has_late_records {
            self.operations.push((0, Operation::OverlapCorrections));
        }
        for (is_enabled, operation) in [
            (
                self.has_spare_node() && random.u8(..3) == 0,
                Operation::RemoveNode(random.usize(..self.node_count)),
            ),
            (
                self.features.has_retirement,
                Operation::RetireTap { tap_index, duration_ms },
            ),
            (
                self.features.has_rule_changes,
                Operation::ChangeRules {
                    change_count: random.u64(..6),
                },
            ),
            (
                !self.features.is_single_failure && random.u8(..6) == 0,
                Operation::FillRaftLog,
            ),
            (
                !self.features.is_single_failure
                    && self.features.disaster.is_none()
                    && self.node_count > 4
                    && random.bool(),
                Operation::ReassignRoles,
            ),
            (
                self.features.disaster == Some(DisasterKind::Restore),
                Operation::TakeBackup,
            ),
        ] {
            self.operations
                .extend(is_enabled.then(|| (random.u64(..self.fault_duration_ms), operation)));
        }
    }

    pub fn format_initial_rules(&self) -> String {
        if self.features.has_rule_changes {
            self.format_rules_variant(0)
        } else {
            self.trace.format_rules()
        }
    }

    /// Returns the true rules with the prefix `v{variant}-` on each label.
    pub fn format_rules_variant(&self, variant: u64) -> String {
        self.trace
            .format_rules()
            .replace("label = \"", &format!("label = \"v{variant}-"))
    }

    /// Returns whether a fault may destroy a node for good.
    pub fn has_spare_node(&self) -> bool {
        let has_removal = self
            .operations
            .iter()
            .any(|(_, operation)| matches!(operation, Operation::RemoveNode(_)));
        self.node_count > MIN_NODE_COUNT
            && !has_removal
            && !self.features.is_single_failure
            && self.features.disaster.is_none()
    }

    pub fn get_profile(&self, machine: MachineIndex) -> NodeProfile {
        let zone = self.zone_letters.get(machine..=machine).unwrap_or_default();
        NodeProfile {
            zone: zone.into(),
            core_count: 1 + machine as u16 % 3,
            is_vote_only: zone == VOTE_ONLY_ZONE,
        }
    }

    /// Returns the machines in the zone of `machine`.
    pub fn list_zone_machines(&self, machine: MachineIndex) -> BTreeSet<MachineIndex> {
        (0..self.node_count)
            .filter(|&other| self.get_profile(other).zone == self.get_profile(machine).zone)
            .collect()
    }

    pub fn create_source(&self, tap_index: usize) -> Box<dyn Source> {
        let generated = || GeneratorSource::new(self.trace.clone(), tap_index);
        let original: Box<dyn Source> = match self.lateness[tap_index] {
            Some(lateness) => Box::new(LateSource::new(&self.trace, tap_index, lateness)),
            None => Box::new(generated()),
        };
        match self.resent_ms[tap_index].clone() {
            Some(time_ms) => Box::new(ResendingSource {
                original,
                repeated: generated(),
                time_ms,
            }),
            None => original,
        }
    }
}

fn generate_storage_config(random: &mut Rng, features: ScenarioFeatures) -> StorageConfig {
    StorageConfig {
        segment_bytes: choose_value(random, &[4 << 10, 16 << 10, 128 << 10]),
        reserve_bytes: choose_value(random, &[0, 2 << 10, 1 << 20]),
        min_direct_io_bytes: choose_value(random, &[1 << 10, 64 << 10]),
        repair_delay_ms: choose_value(random, &[0, 5000, 60_000]),
        scrub_interval_ms: choose_value(random, &[2000, 20_000]),
        disk_budget_bytes: (features.has_short_retention && random.bool()).then(|| random.u64(64 << 10..192 << 10)),
        ..StorageConfig::default()
    }
}

/// Returns limits that are as small relative to the trace as the defaults are relative to a carrier's traffic.
fn generate_engine_config(random: &mut Rng, features: ScenarioFeatures) -> EngineConfig {
    let defaults = EngineConfig::default();
    if features.is_single_failure {
        return defaults;
    }
    EngineConfig {
        max_classification_lag_ms: if features.has_shedding {
            choose_value(random, &[1, 3, 10, 30])
        } else {
            defaults.max_classification_lag_ms
        },
        retention_ms: if features.has_short_retention {
            choose_value(random, &[1, 3000, 600_000])
        } else {
            defaults.retention_ms
        },
        step_bytes: choose_value(random, &[500, 4000, 1 << 20]),
        commit_bytes: choose_value(random, &[1000, 8000, 1 << 20]),
        commit_interval_ms: choose_value(random, &[1000, 60_000]),
        checkpoint_bytes: choose_value(random, &[2000, 10_000, 1 << 20]),
        checkpoint_interval_ms: choose_value(random, &[3000, 600_000]),
        chunk_bytes: choose_value(random, &[1000, 1 << 20]),
        memory_budget_bytes: choose_value(random, &[None, None, Some(8000), Some(100_000)]),
        scatter_cache_bytes: choose_value(random, &[4000, 1 << 20]),
        correction_interval_ms: choose_value(random, &[200, 2000]),
    }
}

/// Returns a small trace with many split flows that crosses one or two hour boundaries.
fn generate_trace_settings(random: &mut Rng) -> TraceSettings {
    let defaults = TraceSettings::default();
    let duration_minutes = choose_value(random, &[6, 12, 20, 80]);
    let first_hour_minutes = random.u64(2..duration_minutes.min(20) - 1);
    TraceSettings {
        seed: random.u64(..),
        tap_count: random.usize(2..=3),
        flows_per_second: random.u64(200..600) as f64 / (duration_minutes * 60) as f64,
        start_ms: defaults.start_ms + (60 - first_hour_minutes) * MINUTE_MS,
        duration_ms: duration_minutes * MINUTE_MS,
        split_share: 0.5,
        service_count: 8,
        hot_key_share: choose_value(random, &[0.0, 0.0, 0.2]),
        clock_skew_ms: choose_value(random, &[20, 15_000]),
        site_bypass_share: choose_value(random, &[0.0, 0.0, 0.5]),
        ..defaults
    }
}
