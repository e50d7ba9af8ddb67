//! Applies the cluster's revocations to the connections of nodes and clients.

use crate::config::{read_config, write_config};
use anyhow::{Result, ensure};
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use splitpath_control::Control;
use splitpath_record::Digest;
use splitpath_runtime::{Access, Environment, Lane, Message, Network, Request, Router, Rpc, RpcError};
use splitpath_transport::Credential;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const FILE_NAME: &str = "revoked.toml";
const FORMAT_VERSION: u32 = 1;
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const ASKED_NODE_COUNT: usize = 3;
/// A revoked node can withhold its own revocation, so one answer is not enough.
const AWAITED_ANSWER_COUNT: usize = 2;

/// A node's own copy of the list, which protects it between its start and its first contact with a leader.
#[derive(Serialize, Deserialize)]
struct RevocationFile {
    format_version: u32,
    ids: Vec<String>,
}

pub fn load_revocations(data_directory: &Path, credential: &Credential) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    if path.exists() {
        let RevocationFile { format_version, ids } = read_config(&path)?;
        ensure!(format_version == FORMAT_VERSION, "{} has the unknown format version {format_version}", path.display());
        credential.revoke_certificates(&ids.iter().map(|id| id.parse()).collect::<Result<_, _>>()?);
    }
    Ok(())
}

pub async fn follow_revocations(data_directory: PathBuf, credential: Credential, control: Control) {
    let (mut states, mut known_count) = (control.subscribe(), 0);
    while states.wait_for(|state| state.credentials.revoked_ids.len() > known_count).await.is_ok() {
        let ids = states.borrow().credentials.revoked_ids.clone();
        known_count = ids.len();
        credential.revoke_certificates(&ids);
        let path = data_directory.join(FILE_NAME);
        let file =
            RevocationFile { format_version: FORMAT_VERSION, ids: ids.iter().map(ToString::to_string).collect() };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_config(&path, &file)).await {
            tracing::warn!("{error:#}");
        }
    }
}

/// Returns the certificates that a node refuses. It needs no quorum.
#[derive(Serialize, Deserialize)]
struct ListRevocations;

impl Rpc for ListRevocations {
    const METHOD: u16 = 571;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Read;
    type Response = BTreeSet<Digest>;
}

pub fn register_revocation_handler(credential: Credential, router: &Router) {
    router.register_handler(move |_: Request<ListRevocations>| std::future::ready(Ok(credential.list_revoked_ids())));
}

/// Where a client gets its revocations, and the credential that they apply to.
#[derive(Clone)]
pub struct RevocationSource {
    pub environment: Environment,
    pub addresses: Vec<String>,
    pub credential: Credential,
}

impl RevocationSource {
    async fn refresh_revocations(&self) {
        let request_list = |address| self.environment.call(address, &ListRevocations, REQUEST_TIMEOUT);
        let (mut addresses, mut calls, mut answer_count) = (self.addresses.iter(), FuturesUnordered::new(), 0);
        while answer_count < AWAITED_ANSWER_COUNT {
            for address in addresses.by_ref().take(ASKED_NODE_COUNT - answer_count - calls.len()) {
                calls.push(request_list(address.as_str()));
            }
            let Some(response) = calls.next().await else { return };
            if let Ok(ids) = response {
                self.credential.revoke_certificates(&ids);
                answer_count += 1;
            }
        }
    }

    async fn start_refreshes(self) -> JoinSet<()> {
        _ = tokio::time::timeout(2 * REQUEST_TIMEOUT, self.refresh_revocations()).await;
        JoinSet::from_iter([async move {
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                self.refresh_revocations().await;
            }
        }])
    }
}

/// The network of a tap or command. It fetches the revocations before its first request, and periodically after it.
pub struct RevocationCheckingNetwork {
    source: RevocationSource,
    /// Keeps its progress when the request that waits for it times out.
    refresh_task: Shared<BoxFuture<'static, Arc<JoinSet<()>>>>,
}

impl RevocationCheckingNetwork {
    pub fn new(source: RevocationSource) -> Self {
        Self { refresh_task: source.clone().start_refreshes().map(Arc::new).boxed().shared(), source }
    }
}

impl Network for RevocationCheckingNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        request: Message,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        async move {
            self.refresh_task.clone().await;
            self.source.environment.network.send_request(address, lane, method, request).await
        }
        .boxed()
    }
}
