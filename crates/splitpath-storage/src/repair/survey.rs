//! Asks every node what it stores.

use crate::{Inventory, Storage};
use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_control::{ClusterState, Member};
use splitpath_record::{Digest, NodeId};
use splitpath_runtime::{Access, Environment, Lane, Request, Rpc};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// The node first waits until its control state has `state_version`.
#[derive(Serialize, Deserialize)]
pub(crate) struct SurveyNode {
    node: NodeId,
    state_version: u64,
}

impl Rpc for SurveyNode {
    const METHOD: u16 = 230;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Response = NodeSurvey;
}

/// Blobs are listed only where the disk differs from the holders that the control state names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeSurvey {
    pub inventory: Inventory,
    pub missing_blobs: BTreeSet<Digest>,
    pub additional_blobs: BTreeSet<Digest>,
    pub alarms: Vec<String>,
}

/// The responses of the members that are up and reachable.
pub(crate) type Surveys = BTreeMap<NodeId, NodeSurvey>;

pub(crate) async fn survey_nodes(environment: &Environment, state: &ClusterState) -> Surveys {
    let survey_node = async |node: NodeId, member: &Member| {
        let request = SurveyNode { node, state_version: state.version };
        Some((node, environment.call(&member.address, &request, SURVEY_TIMEOUT).await.ok()?))
    };
    let requests: Vec<_> = state.membership.list_up_members().map(|(node, member)| survey_node(node, member)).collect();
    join_all(requests).await.into_iter().flatten().collect()
}

impl Storage {
    pub(super) async fn serve_survey(self, request: Request<SurveyNode>) -> Result<NodeSurvey> {
        let SurveyNode { node, state_version } = request.header;
        self.check_identity(node)?;
        let state = self.wait_for_state(|state| state.version >= state_version).await?;
        let is_readable = BTreeMap::from_iter(self.blob_store.list_blobs());
        let mut survey =
            NodeSurvey { inventory: self.get_inventory(), alarms: self.list_alarms(), ..NodeSurvey::default() };
        for blob in state.list_blobs() {
            match (blob.holders.contains(&node), is_readable.get(&blob.digest) == Some(&true)) {
                (true, false) => survey.missing_blobs.insert(blob.digest),
                (false, true) => survey.additional_blobs.insert(blob.digest),
                _ => continue,
            };
        }
        Ok(survey)
    }
}
