//! Gives taps and commands the nodes' revocations, so that they refuse a revoked node.

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_runtime::{Environment, Lane, Message, Network, Request, RequestEncoder, Router, RpcError, define_rpc};
use splitpath_transport::Credential;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const ASKED_NODE_COUNT: usize = 3;
/// A revoked node can withhold its own revocation, so one answer is not enough.
const AWAITED_ANSWER_COUNT: usize = 2;

/// Returns the certificates that a node refuses. It needs no quorum.
#[derive(Serialize, Deserialize)]
struct ListRevocations;

define_rpc!(ListRevocations => BTreeSet<Digest>, method = 571, lane = Control, access = Read);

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
        let mut addresses = self.addresses.iter();
        let mut calls = FuturesUnordered::new();
        let mut answer_count = 0;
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
        Self {
            refresh_task: source.clone().start_refreshes().map(Arc::new).boxed().shared(),
            source,
        }
    }
}

impl Network for RevocationCheckingNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        async move {
            self.refresh_task.clone().await;
            self.source
                .environment
                .network
                .send_request(address, lane, method, encode_request)
                .await
        }
        .boxed()
    }
}
