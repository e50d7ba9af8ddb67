//! Which rules label the flows that start at each event time.

use super::policies::{PolicySchedule, RuleSchedule};
use super::state::ProcessingState;
use crate::encoding::decode_with_version;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_record::time::HOUR_MS;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Precedes the keys of the documents that each have the end and the rules of a period past retention, oldest first.
pub const RULE_PERIOD_KEY_PREFIX: &str = "rule-periods/";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RulesState {
    pub change_count: u64,
    pub schedule: RuleSchedule,
    /// How the counted event time was labelled. A correction follows where `schedule` says otherwise.
    pub applied: PolicySchedule,
    /// What `schedule` would be without the reclassification that is not published yet.
    pub replaced_schedule: Option<RuleSchedule>,
    /// The TOML of every rule set that a schedule or a step refers to. From cluster version 3 on, they are documents.
    pub texts: BTreeMap<Digest, Arc<str>>,
    /// See [`ProcessingState::get_rules_known_from_ms`]. It is fixed when the floor first advances at cluster version 4.
    #[serde(with = "splitpath_record::since_v4")]
    pub(crate) known_from_ms: Option<u64>,
    /// Of the digests in use that stand for rules with a network table.
    #[serde(with = "splitpath_record::since_v5")]
    pub sources: BTreeMap<Digest, super::RuleSources>,
    /// The start of the first hour whose flows are counted by evidence and reverse link. It is set with the digest secret,
    /// which the checkpoints of such flows need.
    #[serde(with = "splitpath_record::since_v5")]
    pub(crate) dimensions_from_ms: Option<u64>,
}

impl ProcessingState {
    /// Returns the time before which `rules.schedule` drops its periods.
    pub(super) fn get_rules_retained_from_ms(&self) -> u64 {
        self.live.get_floor().0.saturating_sub(HOUR_MS)
    }

    /// Returns the time before which an earlier release has dropped the periods without a document.
    pub fn get_rules_known_from_ms(&self) -> u64 {
        self.rules.known_from_ms.unwrap_or(self.get_rules_retained_from_ms())
    }
}

impl RulesState {
    /// Returns `u64::MAX` until that time is set. All planned time is before it then.
    pub fn get_dimensions_from_ms(&self) -> u64 {
        self.dimensions_from_ms.unwrap_or(u64::MAX)
    }

    pub(crate) fn new(text: &str) -> Self {
        let digest = Digest::from_content(text.as_bytes());
        Self {
            schedule: [(0, digest)].into(),
            texts: [(digest, text.into())].into(),
            ..Self::default()
        }
    }

    /// Returns `schedule`, preceded by the periods of the `documents` that have [`RULE_PERIOD_KEY_PREFIX`].
    pub fn extend_schedule(&self, documents: &BTreeMap<String, Bytes>) -> anyhow::Result<RuleSchedule> {
        let mut schedule = RuleSchedule::new();
        let mut start_ms = 0;
        for document in documents.values() {
            let (end_ms, digest) = decode_with_version(document)?;
            schedule.insert(std::mem::replace(&mut start_ms, end_ms), digest);
        }
        schedule.insert(start_ms, get_rules_at(&self.schedule, start_ms));
        schedule.extend(self.schedule.range(start_ms..));
        Ok(schedule)
    }
}

/// Returns the rules that `schedule` has in force at `time_ms`.
pub fn get_rules_at(schedule: &RuleSchedule, time_ms: u64) -> Digest {
    *schedule
        .range(..=time_ms)
        .next_back()
        .expect("a schedule starts at time 0")
        .1
}

/// Returns the key of the document that has the text of the rules `digest`.
pub fn format_rules_key(digest: Digest) -> String {
    format!("rules/{digest}")
}
