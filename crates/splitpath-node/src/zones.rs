//! Decides whether the cluster would survive the loss of any one zone now.

use crate::zone_traffic::ZoneTraffic;
use serde::Serialize;
use splitpath_control::VoterList;
use splitpath_state::streams::COPY_COUNT;
use splitpath_state::{ClusterState, Member};
use splitpath_storage::ReplicationStatus;
use std::collections::BTreeSet;
use std::fmt;

#[derive(Debug, Serialize)]
pub struct ZoneStatus {
    /// The loss of any one zone would lose no saved data, and reports would continue without an operator.
    pub survives_zone_loss: bool,
    /// Why it would not.
    pub causes: Vec<String>,
    /// Only `status` collects it.
    pub traffic: Option<ZoneTraffic>,
}

impl fmt::Display for ZoneStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.survives_zone_loss {
            write!(formatter, "the cluster survives the loss of any one zone")
        } else {
            write!(
                formatter,
                "the cluster does not survive the loss of every zone: {}",
                self.causes.join("; ")
            )
        }
    }
}

/// Returns `None` if all nodes are in one zone.
pub fn get_zone_status(
    state: &ClusterState,
    voters: &VoterList,
    replication: &ReplicationStatus,
) -> Option<ZoneStatus> {
    let zones: BTreeSet<_> = state
        .membership
        .members
        .values()
        .map(|member| member.profile.zone.as_str())
        .collect();
    if zones.len() < 2 {
        return None;
    }
    let mut causes: Vec<_> = zones
        .into_iter()
        .filter_map(|zone| describe_dependence(state, voters, zone))
        .collect();
    let mut members = state.membership.members.values();
    if let Some(member) = members.find(|member| member.profile.zone.is_empty()) {
        causes.push(format!(
            "node {:?} has no zone, so it may share a site with any other",
            member.name
        ));
    }
    if state.membership.has_two_zones() {
        let mut streams = state.streams.streams.iter();
        if let Some((stream, _)) = streams.find(|(_, stream)| !stream.has_known_end() && stream.zones.is_empty()) {
            causes.push(format!(
                "tap {:?} saves both copies in one zone",
                state.streams.taps[&stream.tap].name
            ));
        }
        if !replication.is_fully_replicated() {
            causes.push("some batches, blobs or reports are not in two zones yet".into());
        }
    }
    Some(ZoneStatus {
        survives_zone_loss: causes.is_empty(),
        causes,
        traffic: None,
    })
}

/// Describes why the cluster could not work without `zone`.
fn describe_dependence(state: &ClusterState, list: &VoterList, zone: &str) -> Option<String> {
    let VoterList { voters, stalled, .. } = list;
    let list_others = |predicate: fn(&Member) -> bool| {
        state
            .membership
            .select_nodes(move |member| predicate(member) && member.profile.zone != zone)
    };
    let node_count = list_others(Member::serves_data).count();
    let voter_count = list_others(Member::is_up)
        .filter(|node| voters.contains(node) && !stalled.contains(node))
        .count();
    if node_count < COPY_COUNT {
        Some(format!(
            "saving needs {COPY_COUNT} nodes, and outside zone {zone:?} there are {node_count}"
        ))
    } else {
        (2 * voter_count <= voters.len()).then(|| {
            format!(
                "only {voter_count} of {} voters are up outside zone {zone:?}",
                voters.len()
            )
        })
    }
}
