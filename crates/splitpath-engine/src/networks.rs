//! The request with which an operator changes the network table. Any node serves it.

use crate::services::Services;
use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_classify::{MAX_ENCODED_NETWORK_BYTES, NetworkList, RuleSet, decode_network_names};
use splitpath_control::ControlError;
use splitpath_record::Digest;
use splitpath_record::time::INTERVAL_MS;
use splitpath_runtime::{Access, Lane, Request, Router, Rpc, WorkClass};
use splitpath_state::processing::{NetworksChange, ProcessingCommand, RuleSources};
use splitpath_state::{ClusterState, Command, RequestId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A table may take this share of the memory for live flows. A correction can need three tables at once.
const MAX_POOL_DIVISOR: usize = 2;

/// Puts the table in the body in force for the records from `from_ms` on. Without a `digest`, there is then no table.
#[derive(Serialize, Deserialize)]
pub struct ChangeNetworks {
    pub digest: Option<Digest>,
    /// The default is the next interval.
    pub from_ms: Option<u64>,
    pub request_id: Option<RequestId>,
}

impl Rpc for ChangeNetworks {
    const METHOD: u16 = 380;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Admin;
    /// The effective `from_ms`, or the cause of a refusal.
    type Response = Result<u64, String>;

    fn describe_action(&self) -> String {
        let table = self.digest.map_or("none".to_owned(), |digest| digest.to_string());
        format!("ChangeNetworks {{ table: {table}, from_ms: {:?} }}", self.from_ms)
    }
}

pub(crate) fn register_handler(services: Arc<Services>, router: &Router) {
    router.register_body_handler(move |request: Request<ChangeNetworks>| {
        let services = services.clone();
        async move {
            Ok((
                change_networks(&services, request.header, request.body).await?,
                Vec::new(),
            ))
        }
    });
}

async fn change_networks(services: &Services, request: ChangeNetworks, table: Bytes) -> Result<Result<u64, String>> {
    let state = services.control.fetch_state().await?;
    if let Some(response) = state.requests.find_response(request.request_id).transpose() {
        return Ok(response.map_err(|rejection| rejection.to_string()));
    }
    if state.cluster_version < 5 {
        return Ok(Err(format_upgrade_refusal("network tables")));
    }
    let mut sources = BTreeMap::new();
    if let Some(digest) = request.digest {
        let content = table.clone();
        let check_table = move || {
            ensure!(
                content.len() <= MAX_ENCODED_NETWORK_BYTES,
                "it takes {} bytes; the limit is {MAX_ENCODED_NETWORK_BYTES}",
                content.len()
            );
            ensure!(
                Digest::from_content(&content) == digest,
                "it does not have the digest {digest}"
            );
            decode_network_names(&content).and(NetworkList::decode(&content))
        };
        if let Err(error) = services.environment.run_blocking(WorkClass::Query, check_table).await {
            return Ok(Err(format!("invalid network table: {error:#}")));
        }
        sources.insert(digest, table.clone());
    }
    let create_command = |state: &ClusterState| {
        let next_interval_ms = state.processing.live.ready_until_ms.next_multiple_of(INTERVAL_MS);
        let change = NetworksChange {
            change_index: state.processing.rules.change_count,
            networks: request.digest,
            from_ms: request.from_ms.unwrap_or(next_interval_ms),
        };
        (
            change.from_ms,
            Command::Processing(ProcessingCommand::ChangeNetworks(change)),
        )
    };
    if let Err(cause) = services
        .check_rule_change(&state, create_command(&state).1, sources)
        .await?
    {
        return Ok(Err(cause));
    }
    if let Some(digest) = request.digest {
        services.archive.store_network_table(digest, table).await?;
    }
    let mut current = ClusterState::clone(&services.control.get_state());
    // Time has passed, but the rules must be those that were checked.
    current.processing.rules.change_count = state.processing.rules.change_count;
    let (from_ms, command) = create_command(&current);
    match services
        .control
        .propose_request(request.request_id, command, from_ms)
        .await
    {
        Err(ControlError::Rejected(rejection)) => Ok(Err(rejection.to_string())),
        result => Ok(Ok(result?)),
    }
}

pub(crate) fn format_upgrade_refusal(subject: &str) -> String {
    format!("{subject} need cluster version 5; run `splitpath nodes finish-upgrade` first")
}

impl Services {
    /// Compiles `sources`. `given` has the content of those that are not in the archive yet, by digest.
    pub(crate) async fn prepare_rules(
        &self,
        state: &ClusterState,
        sources: RuleSources,
        given: &BTreeMap<Digest, Bytes>,
    ) -> Result<impl FnOnce() -> Result<RuleSet> + use<>> {
        let text = match given.get(&sources.text) {
            Some(content) => str::from_utf8(content)?.into(),
            None => self.archive.read_rules_text(state, sources.text).await?,
        };
        let table = match sources.networks {
            Some(digest) if !given.contains_key(&digest) => Some(self.archive.read_network_table(state, digest).await?),
            digest => digest.map(|digest| given[&digest].clone()),
        };
        let pool = self.memory_pool.clone();
        Ok(move || {
            let networks = table.map(|content| NetworkList::decode(&content)).transpose()?;
            let mut rules = RuleSet::parse_with_networks(&text, networks.as_ref())?;
            if let Some(index) = rules.get_networks() {
                rules.memory_reservation = Some(Box::new(pool.force_reserve(index.memory_bytes())));
            }
            Ok(rules)
        })
    }

    /// Returns why `command` would be rejected, or why owners could not use a pair of rules and table that it creates.
    pub(crate) async fn check_rule_change(
        &self,
        state: &ClusterState,
        command: Command,
        given: BTreeMap<Digest, Bytes>,
    ) -> Result<Result<(), String>> {
        let mut next = state.clone();
        if let Err(rejection) = next.apply_command(command) {
            return Ok(Err(rejection.to_string()));
        }
        let max_bytes = self.memory_budget.get_pool_bytes() / MAX_POOL_DIVISOR;
        let is_new = |digest: &Digest| !state.processing.rules.sources.contains_key(digest);
        for (_, &sources) in next
            .processing
            .rules
            .sources
            .iter()
            .filter(|(digest, _)| is_new(digest))
        {
            let compile = self.prepare_rules(state, sources, &given).await?;
            let check_rules = move || {
                let size_bytes = compile()?.get_networks().map_or(0, |index| index.memory_bytes());
                ensure!(
                    size_bytes <= max_bytes,
                    "the network table takes {size_bytes} bytes of memory; the limit at this node's memory budget is \
                     {max_bytes}"
                );
                Ok(())
            };
            if let Err(error) = self.environment.run_blocking(WorkClass::Query, check_rules).await {
                return Ok(Err(format!("{error:#}")));
            }
        }
        Ok(Ok(()))
    }
}
