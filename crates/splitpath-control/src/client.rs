//! Access to the control state for taps and the command line.

use crate::leader::diagnostics::{DiagnosticsReport, ListDiagnostics};
use crate::locator::{Locator, REQUEST_TIMEOUT};
use crate::protocol::{LeaderResult, ListVoters, Propose, ReadLinksDigest, ReadMembership, ReadState, VoterList};
use crate::tap_proxy::ProxyNetwork;
use crate::upgrade::check_state_version;
use crate::{Control, ControlError};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_runtime::{Environment, Rpc, RpcError};
use splitpath_state::StateScope;
use splitpath_state::{ClusterState, Command, MembershipState};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;

/// A client of a cluster. It starts from the configured addresses, and learns the members' from each state it fetches.
#[derive(Clone)]
pub struct ControlClient {
    environment: Environment,
    locator: Arc<Locator>,
    /// Set once the configured addresses have been probed, before the first request.
    probe: Arc<OnceCell<()>>,
    scope: StateScope,
    cached_state: Arc<Mutex<(ReadState, Arc<ClusterState>)>>,
    /// The node that last answered `call_any`.
    preferred_address: Arc<Mutex<String>>,
}

impl ControlClient {
    pub fn new(environment: Environment, addresses: Vec<String>) -> Self {
        let locator = Arc::new(Locator::new(environment.clone(), addresses));
        Self {
            environment,
            locator,
            probe: Arc::default(),
            scope: StateScope::Summary,
            cached_state: Arc::default(),
            preferred_address: Arc::default(),
        }
    }

    /// Lets the calls of [`Self::environment`] go through the node that forwards this client's requests to the leader.
    pub fn with_tap_proxy(mut self) -> Self {
        let network = ProxyNetwork::new(self.environment.network, self.locator.proxy_address.clone());
        self.environment.network = Arc::new(network);
        self
    }

    /// Returns a client whose states have the streams and source positions of the tap `name`, and of no other tap.
    pub fn for_tap(&self, name: &str) -> Self {
        let scope = StateScope::Tap(name.to_owned());
        if scope == self.scope {
            return self.clone();
        }
        Self {
            scope,
            cached_state: Arc::default(),
            ..self.clone()
        }
    }

    /// Gives this client the members' addresses at each change of the leader of `control`. A node whose Raft log has
    /// failed names no leader, so a client on that node needs other candidates.
    pub async fn follow_members(self, control: Control) {
        let mut leader = control.subscribe_leader();
        loop {
            self.locator.update_addresses(&control.get_state().membership);
            if leader.changed().await.is_err() {
                return;
            }
        }
    }

    pub fn environment(&self) -> &Environment {
        &self.environment
    }

    async fn probe_addresses(&self) {
        self.probe.get_or_init(|| self.locator.skip_silent_addresses()).await;
    }

    async fn call_leader<T, R: Rpc<Response = LeaderResult<T>> + Clone>(&self, request: &R) -> Result<T, ControlError> {
        self.probe_addresses().await;
        self.locator.call_or_forward(request, REQUEST_TIMEOUT).await
    }

    /// Returns a state with every command committed before this call, without secrets. Retries for 10 s.
    ///
    /// It has source positions only if the client is [for a tap](Self::for_tap).
    pub async fn fetch_state(&self) -> Result<Arc<ClusterState>, ControlError> {
        let (mut request, cached) = self.cached_state.lock().clone();
        request.scope = self.scope.clone();
        let Some((next_request, state)) = self.call_leader(&request).await? else {
            return Ok(cached);
        };
        check_state_version(&state)?;
        self.locator.update_addresses(&state.membership);
        let state = Arc::new(state);
        *self.cached_state.lock() = (next_request, state.clone());
        Ok(state)
    }

    /// Like `fetch_state`, but returns the state that was fetched last while it has the leader's link settings and
    /// pending taps. Most other parts of the state change every few seconds.
    pub async fn poll_links(&self) -> Result<Arc<ClusterState>, ControlError> {
        let cached = self.get_cached_state();
        if cached.cluster_version >= 5
            && self.call_leader(&ReadLinksDigest).await? == ReadLinksDigest::compute_digest(&cached)
        {
            return Ok(cached);
        }
        self.fetch_state().await
    }

    /// Returns the state that was fetched last.
    pub(crate) fn get_cached_state(&self) -> Arc<ClusterState> {
        self.cached_state.lock().1.clone()
    }

    /// Returns the membership, which can be outdated by the duration of a leader's lease. It is transferred only if it differs from `known`.
    pub async fn fetch_membership(&self, known: &MembershipState) -> Result<MembershipState, ControlError> {
        let changed = self.call_leader(&ReadMembership::from_known(known)).await?;
        Ok(changed
            .inspect(|membership| self.locator.update_addresses(membership))
            .unwrap_or_else(|| known.clone()))
    }

    pub async fn fetch_voters(&self) -> Result<VoterList, ControlError> {
        self.call_leader(&ListVoters).await
    }

    pub async fn report_diagnostics(&self, report: &DiagnosticsReport) -> Result<(), ControlError> {
        match self.locator.call_standby(&report.tap, report).await {
            Some(()) => Ok(()),
            None => self.call_leader(report).await,
        }
    }

    /// Returns the latest report of each running tap process, and of those that have stopped within the last hour.
    pub async fn fetch_diagnostics(&self) -> Result<Vec<DiagnosticsReport>, ControlError> {
        self.call_leader(&ListDiagnostics).await
    }

    pub(crate) fn list_addresses(&self) -> Vec<String> {
        self.locator.list_addresses()
    }

    /// Commits `command`, retrying for 10 s.
    pub async fn propose(&self, command: Command) -> Result<(), ControlError> {
        Ok(self.call_leader(&Propose(command)).await?.result?)
    }

    /// Tries each known node once, with `timeout` for each, and returns the first successful response.
    pub async fn call_any<R: Rpc>(&self, request: &R, timeout: Duration) -> Result<R::Response, RpcError> {
        Ok(self.call_any_with_body(request, timeout).await?.0)
    }

    /// Like `call_any`, and also returns the body of the response.
    pub async fn call_any_with_body<R: Rpc>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        self.send_body_to_any(request, Vec::new(), timeout).await
    }

    /// Like `call_any_with_body`, for a request that has a `body`.
    pub async fn send_body_to_any<R: Rpc>(
        &self,
        request: &R,
        body: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        self.probe_addresses().await;
        let preferred_address = self.preferred_address.lock().clone();
        let mut addresses = self.list_addresses();
        addresses.sort_by_key(|address| *address != preferred_address);
        let mut failure = RpcError::Unreachable("no node address is configured".into());
        for address in addresses {
            match self
                .environment()
                .call_with_body(&address, request, body.clone(), timeout)
                .await
            {
                Ok(response) => {
                    *self.preferred_address.lock() = address;
                    return Ok(response);
                }
                // The error of a node that answered is more informative than that of one that did not.
                Err(error) if failure.is_unreachable() => failure = error,
                Err(_) => {}
            }
        }
        Err(failure)
    }
}
