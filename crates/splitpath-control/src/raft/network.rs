//! Carries openraft's messages between voters.

use super::{LogId, MovedAddresses, Snapshot, SnapshotMeta, Types, Vote};
use crate::paging::{PageServer, PagedContent};
use crate::recovery::gate::RecoveryGate;
use crate::service::ControlService;
use anyhow::ensure;
use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, Request, Router, Rpc, define_rpc};
use std::sync::Arc;
use std::time::Duration;

/// Includes the receiver's disk sync. openraft's own deadline is the heartbeat interval, too short for a slow disk.
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
/// A heartbeat that is lost must not delay the next one past the leader's lease.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
const VOTE_TIMEOUT: Duration = Duration::from_secs(2);

/// A message for one identity. A node with a new disk at the same address refuses it.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    target: NodeId,
    source_address: String,
    message: T,
}

#[derive(Serialize, Deserialize)]
enum RaftAppendResponse {
    Accepted(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
struct RequestVote {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

/// The body is the snapshot, unless that is `paged`.
#[derive(Serialize, Deserialize)]
struct InstallSnapshot {
    vote: Vote,
    meta: SnapshotMeta,
    paged: Option<PagedContent>,
}

define_rpc!(Envelope<AppendEntriesRequest<Types>> => RaftAppendResponse, method = 110, lane = Consensus, access = Node);
define_rpc!(Envelope<RequestVote> => VoteResponse<Types>, method = 111, lane = Consensus, access = Node);
define_rpc!(Envelope<InstallSnapshot> => SnapshotResponse<Types>, method = 112, lane = Consensus, access = Node);
define_rpc!(
    Envelope<TransferLeaderRequest<Types>> => TransferLeaderResponse<Types>,
    method = 113, lane = Consensus, access = Node
);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(
        router,
        async |service, request: Request<Envelope<AppendEntriesRequest<Types>>>| {
            Ok(
                match service
                    .raft
                    .append_entries(open_envelope(&service, request.header)?)
                    .await?
                {
                    Ok(log_id) => RaftAppendResponse::Accepted(log_id),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        RaftAppendResponse::Conflict(log_id, hint.map(|hint| hint.log_ids))
                    }
                    Err(AppendError::HigherVote(vote)) => RaftAppendResponse::HigherVote(vote),
                },
            )
        },
    );
    service.register_handler(router, async |service, request: Request<Envelope<RequestVote>>| {
        service
            .gate
            .candidate_addresses
            .lock()
            .insert(request.header.source_address.clone());
        let RequestVote { request, is_pre_vote } = open_envelope(&service, request.header)?;
        service.gate.check_candidate(request.last_log_id)?;
        Ok(if is_pre_vote {
            service.raft.pre_vote(request).await?
        } else {
            service.raft.vote(request).await?
        })
    });
    service.register_handler(router, async |service, request: Request<Envelope<InstallSnapshot>>| {
        let InstallSnapshot { vote, meta, paged } = open_envelope(&service, request.header)?;
        let snapshot = match paged {
            Some(content) => content.download_pages(&service.environment).await?,
            None => request.body,
        };
        Ok(service
            .raft
            .install_full_snapshot(vote, Snapshot { meta, snapshot })
            .await?)
    });
    service.register_handler(
        router,
        async |service, request: Request<Envelope<TransferLeaderRequest<Types>>>| {
            Ok(service
                .raft
                .handle_transfer_leader(open_envelope(&service, request.header)?)
                .await?)
        },
    );
}

fn open_envelope<T>(service: &ControlService, envelope: Envelope<T>) -> anyhow::Result<T> {
    ensure!(
        envelope.target == service.node.id,
        "node {} is no longer at {}",
        envelope.target,
        service.node.address
    );
    service.gate.check_replication(envelope.source_address)?;
    Ok(envelope.message)
}

#[derive(Clone)]
pub struct ClientFactory {
    pub environment: Environment,
    pub gate: Arc<RecoveryGate>,
    pub own_address: String,
    pub moved_addresses: MovedAddresses,
    pub pages: PageServer,
}

impl RaftNetworkFactory<Types> for ClientFactory {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, node: &BasicNode) -> Client {
        Client {
            factory: self.clone(),
            target,
            address: node.addr.clone(),
        }
    }
}

pub struct Client {
    factory: ClientFactory,
    target: NodeId,
    address: String,
}

impl Client {
    async fn send_message<T>(
        &self,
        message: T,
        body: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<<Envelope<T> as Rpc>::Response, Unreachable<Types>>
    where
        Envelope<T>: Rpc,
    {
        let envelope = Envelope {
            target: self.target,
            source_address: self.factory.own_address.clone(),
            message,
        };
        let key = (self.target, self.address.clone());
        let address = self.factory.moved_addresses.lock().get(&key).cloned().unwrap_or(key.1);
        let response = self
            .factory
            .environment
            .call_with_body(&address, &envelope, body, timeout)
            .await;
        response
            .map(|(response, _)| response)
            .map_err(|error| Unreachable::new(&error))
    }

    async fn request_vote(&self, request: VoteRequest<Types>, is_pre_vote: bool) -> CallResult<VoteResponse<Types>> {
        self.factory
            .gate
            .check_candidate(request.last_log_id)
            .map_err(|error| Unreachable::new(&error))?;
        Ok(self
            .send_message(RequestVote { request, is_pre_vote }, Vec::new(), VOTE_TIMEOUT)
            .await?)
    }
}

type CallResult<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> CallResult<AppendResult<Types>> {
        let timeout = if request.entries.is_empty() {
            HEARTBEAT_TIMEOUT
        } else {
            APPEND_TIMEOUT
        };
        Ok(match self.send_message(request, Vec::new(), timeout).await? {
            RaftAppendResponse::Accepted(log_id) => Ok(log_id),
            RaftAppendResponse::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            RaftAppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> CallResult<VoteResponse<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> CallResult<VoteResponse<Types>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // A snapshot starts with its cluster version. Before version 3, the receiver may be unable to read pages.
        let (paged, body) = if snapshot.first() >= Some(&3) {
            (
                Some(self.factory.pages.offer_content(&self.factory.own_address, snapshot)),
                Vec::new(),
            )
        } else {
            (None, vec![snapshot])
        };
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            response = self.send_message(InstallSnapshot { vote, meta, paged }, body, option.hard_ttl()) => Ok(response?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<Types>> {
        Ok(self.send_message(request, Vec::new(), VOTE_TIMEOUT).await?)
    }
}
