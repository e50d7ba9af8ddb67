//! Converts the link settings, the credentials and the latest publication.

use super::collections::convert_values;
use crate::credentials::CredentialsState;
use crate::legacy::state::{ArchiveStateV1, LinkSettingsV1, PeerV1};
use crate::links::LinksState;
use crate::{ArchiveState, PublicationId};
use splitpath_record::Peer;
use splitpath_record::{Digest, LinkSettings};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub fn convert_links(history: VecDeque<Arc<LinkSettingsV1>>) -> LinksState {
    let convert_settings = |old| {
        let LinkSettingsV1 {
            version,
            capacities,
            groups,
        } = Arc::unwrap_or_clone(old);
        Arc::new(LinkSettings::from_undated(version, capacities, groups))
    };
    LinksState {
        latest_document: Default::default(),
        history: Arc::new(history.into_iter().map(convert_settings).collect()),
    }
}

pub fn convert_credentials(revoked_ids: BTreeSet<Digest>, tokens: BTreeMap<Digest, PeerV1>) -> CredentialsState {
    CredentialsState {
        revoked_ids: revoked_ids.into(),
        tokens: Arc::new(convert_values(tokens)),
    }
}

impl From<PeerV1> for Peer {
    fn from(old: PeerV1) -> Self {
        match old {
            PeerV1::Node(name) => Self::Node(name),
            PeerV1::Tap(name) => Self::Tap(name),
            PeerV1::Admin(name) => Self::Admin(name),
            PeerV1::Reader(name) => Self::Reader(name),
        }
    }
}

impl From<ArchiveStateV1> for ArchiveState {
    fn from(
        ArchiveStateV1 {
            latest_id,
            holders,
            published_until_ms,
        }: ArchiveStateV1,
    ) -> Self {
        Self {
            latest_id: latest_id.map(|(sequence, digest)| PublicationId { sequence, digest }),
            holders,
            published_until_ms,
        }
    }
}
