//! Which rules label the flows that start at each event time.

use super::policies::{PolicySchedule, RuleSchedule};
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use std::collections::BTreeMap;
use std::sync::Arc;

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
}

impl RulesState {
    pub(crate) fn new(text: &str) -> Self {
        let digest = Digest::from_content(text.as_bytes());
        Self {
            schedule: [(0, digest)].into(),
            texts: [(digest, text.into())].into(),
            ..Self::default()
        }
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
