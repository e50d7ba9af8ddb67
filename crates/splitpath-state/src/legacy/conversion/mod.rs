//! Converts the frozen state to the runtime state. A change of a runtime type updates its conversion here.

mod collections;
mod membership;
mod processing;
mod released_losses;
mod settings;
mod streams;

use super::state::ClusterStateV1;
use crate::{ClusterSettings, ClusterState};
use splitpath_record::OLDEST_STORED_VERSION;

impl From<ClusterStateV1> for ClusterState {
    fn from(old: ClusterStateV1) -> Self {
        let archive = crate::ArchiveState::from(old.archive);
        let streams = old.streams.into();
        let mut state = Self {
            object_store: Default::default(),
            proof: Default::default(),
            restores: Default::default(),
            version: old.version,
            history_checksum: old.history_checksum,
            cluster_version: OLDEST_STORED_VERSION,
            settings: ClusterSettings {
                cluster_id: old.cluster_id,
                hash_seed: old.hash_seed,
                join: old.join,
                digest_secret: None,
                restored: None,
            },
            membership: old.membership.into(),
            processing: processing::convert_processing(old.processing, &old.join, &streams, archive.published_until_ms),
            streams,
            archive,
            credentials: settings::convert_credentials(old.revoked_ids, old.tokens),
            links: settings::convert_links(old.links),
            requests: Default::default(),
            documents: Default::default(),
            billing: Default::default(),
        };
        state.links.record_inactive_periods(&state.streams);
        state
    }
}
