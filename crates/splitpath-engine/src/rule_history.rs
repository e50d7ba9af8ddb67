//! Finds the rules that were in force at times past retention.

use crate::services::Services;
use anyhow::Result;
use splitpath_record::time::HOUR_MS;
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    PolicySchedule, RULE_PERIOD_KEY_PREFIX, RuleSchedule, format_rules_key, get_rules_at,
};
use std::collections::BTreeSet;

impl Services {
    /// Returns the policies of all event time, including that past retention.
    pub async fn load_full_policies(&self, state: &ClusterState) -> PolicySchedule {
        let schedule = self
            .retry_until_success("reading earlier rules".to_owned(), || self.load_full_schedule(state))
            .await;
        PolicySchedule::from_rules(&schedule, &state.settings.join)
    }

    /// Where an earlier release has dropped the periods, a published hour that names only other rules supplies its first.
    async fn load_full_schedule(&self, state: &ClusterState) -> Result<RuleSchedule> {
        let documents = self.archive.read_documents(state, RULE_PERIOD_KEY_PREFIX).await?;
        let mut schedule = state.processing.rules.extend_schedule(&documents)?;
        let known_from_ms = state.processing.get_rules_known_from_ms();
        if known_from_ms == 0 {
            return Ok(schedule);
        }
        let named_rules = self.archive.list_hour_rules(0..known_from_ms).await?;
        let mut hours = Vec::from_iter(
            named_rules
                .into_iter()
                .filter(|(start_ms, digests)| !digests.contains(&get_rules_at(&schedule, *start_ms)))
                .filter_map(|(start_ms, digests)| Some((start_ms, *digests.first()?))),
        );
        for digest in BTreeSet::from_iter(hours.iter().map(|&(_, digest)| digest)) {
            // Before cluster version 3, the texts were dropped too.
            if (self.archive.read_document(state, &format_rules_key(digest)).await?).is_none() {
                hours.retain(|&(_, other)| other != digest);
            }
        }
        for (start_ms, digest) in hours {
            let end_ms = known_from_ms.min(start_ms + HOUR_MS);
            schedule.extend([(end_ms, get_rules_at(&schedule, end_ms)), (start_ms, digest)]);
        }
        let mut previous = None;
        schedule.retain(|_, digest| previous.replace(*digest) != Some(*digest));
        Ok(schedule)
    }
}
